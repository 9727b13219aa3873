# Clients that were shed came back as handshakes

**Found by** full-size runs, and then by a model tester's rig of three gateways with a tenth of a core each.

**How it showed.** When every gateway was short of CPU, 5 to 20% of requests were on time. At five times its capacity, the rig answered 0.06 to 0.34 of that capacity on time.

**Cause.** A shard closed connections and signed for the same clients at once, since regulars passed however late its requests were. Admitted handshakes then waited 0.8 s, so pools grew.
A gateway that had shed its clients also looked free, and was sent guests.

**Fix.** A handshake has less patience than a request, and does not wait once it is taken. A gateway that is behind takes no guests and moves nobody. [The decision](../../decisions/admission/patience-under-overload.md) has the figures.

**Tests.** `AnswersNineTenthsOfItsCapacityUnderFiveTimesThatThoughHandshakesAreCostly` fails on the old code. `UnevenMesh`, `Moves` and `Backlog` are beside it in tests/admission/strain_test.cpp.

**Cost.** A burst of handshakes takes up to a quarter of a shard's time from requests at once, where it waited 0.8 s first. Under strain, more refusals say `gateway_busy` and close the connection.

**Wrong guess.** That one threshold could replace the limit on closings too. It closed every client in the model of a queue.
