# Health checks used up the cap, or came on top of it

**Found by** a model tester. One server's handlers hung for 55 s. Its checks then held 45 of 60 permits, and no server was checked again. Separately, a passthrough service's servers took 78 connections in a second at a cap of 60.

**Cause.** Each check that timed out kept its permit, even with `count_on_ack`, and all checks shared one route's limit. A check that only connects took no permit, although connections are what a passthrough service's cap counts.

**Fix.** Checks follow `count_on_ack`, and passthrough checks take a permit. After two unconfirmed checks, the pauses double until those are answered or closed. Only servers with unconfirmed checks share a route. A fixed limit of unconfirmed checks would never notice a server that recovers while its old handlers hang.

**Cost.** Such a server can stay out for about as long again as it hung, unless `count_on_ack` is set.

**Tests.** The `test_checks_of_*` tests in tests/faults/test_sick_servers.py.
