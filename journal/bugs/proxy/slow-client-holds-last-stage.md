# One slow client kept a stopping gateway shut for 11 minutes

**Found by** a model tester, before release. A gateway that the others had dropped also took 80 s longer to stop than in 0.2.0.

**Cause.** [Slow transfers](drain-cuts-slow-reader.md) were waited for in the last stage, which takes no connections. With one gateway, any reader could turn a restart into an
outage. And bytes that could never be acknowledged were waited for like any others.

**Fix.** They are waited for in the first stage, in which the gateway still serves if no other does. Only connections from before the drain count there, or
that stage would never end under load. The last stage gives transfers 30 s beyond `application_timeout_s`. A gateway without a session to any site counts no clients.

**Cost.** A slow client can still delay a stop by 11 minutes, though it no longer shuts others out. One that connects to a lone gateway during its drain has only the last stage.
A dropped gateway that holds answers which no voter has stored still waits a minute for the voters, since it cannot tell its removal from a partition.

**Tests.** `Drain.WaitsForASlowClientWhileItStillServesOthers`, and `serves_others` and `reaches_no_site` in tests/faults/test_slow_clients.py.
