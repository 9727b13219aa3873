# Health checks silenced a gateway

**Found by** model testers. With 60 TLS services on full cores, a gateway fell silent at a reload and lost its clients in two runs of three. With 3,000 servers it did so on two cores.

**Cause.** Checks run on the loop that sends heartbeats. All began in the same tick, whatever they cost. And each server that was taken in or out had the supervisor describe all of them to the shards, which is quadratic at a start.

**Fix.** `CheckPace` begins at most 16 checks in 10 ms, in the order in which they fell due, and none while checks have used more than a quarter of the thread. Changes are passed on in batches.
With 3,000 servers and a reload, the longest wait of a new client was 0.54 s, and none was refused (one run). The thread was 45% busy, since its ticks walk all servers too.

**Cost.** Beyond 1,600 servers, or fewer that use TLS, each is checked less often than once a second, and so a sick one is found later.

**Not done.** A thread of their own would need locks around permits and unconfirmed requests, which checks share with the cap.

**Tests.** `CheckPace.*`, which has the rule on virtual time. No test has real servers enough to silence the old gateway on every machine.
