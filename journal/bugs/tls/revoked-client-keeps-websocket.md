# A revoked client kept its WebSocket and its stream

**Found by** two model testers. 10 of 10 payments ran over a WebSocket 3 to 13 s after the reload.

**Cause.** Trust was checked only before each request.

**Fix.** A reload has every connection reviewed, and one that fails is reset whatever it is doing: see [open connections](../../decisions/proxy/open-connections-after-a-reload.md).

**Cost.** One verification for each open connection with a certificate, at each reload, 32 in a turn of the worker.

**Test.** tests/faults/test_open_connections.py: `a_revocation_ends_every_kind_of_connection`.
