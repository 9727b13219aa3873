# Health checks used up the cap, or came on top of it

**Found by** a model tester. One server's handlers hung for 55 s. Its checks then held 45 of 60 permits, and no server was checked again. Separately, a passthrough service's servers took 78 connections in a second at a cap of 60.

**Cause.** Each check that timed out kept its permit, even with `count_on_ack`, and all checks shared one route's limit. A check that only connects took no permit, although connections are what a passthrough service's cap counts.

**Fix.** Checks follow `count_on_ack`, and passthrough checks take a permit. After two unconfirmed checks, the pauses double until those are answered or closed. Only servers with unconfirmed checks share a route. A fixed limit of unconfirmed checks would never notice a server that recovers while its old handlers hang.

With the permits alone, the servers' kernel saw exactly 60 handshakes in the fullest second, but the servers, which accepted up to 42 ms late, still counted 62 to 71. So a passthrough permit now begins to cool about 0.1 s after its handshake. A server that stalls for longer can still accept more than the cap in a second.

**Cost.** A passthrough service can use about 91% of its cap. A server whose old handlers hang can stay out for about as long again as it hung, unless `count_on_ack` is set.

**Tests.** The `test_checks_of_*` tests in tests/faults/test_sick_servers.py.
