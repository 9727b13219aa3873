# Moving or removing a service left its connections hanging

**Found by** two model testers. Neither idle clients nor those whose payment ran got an answer or a reset in 60 s.

**Cause.** No worker ended the connections of a service that had gone, and sites withheld the replies of its port.

**Fix.** Workers answer the request that they have, and close: see [open connections](../../decisions/proxy/open-connections-after-a-reload.md). Sites let out the replies of flows that they know.

**Test.** tests/faults/test_open_connections.py: `a_removed_service_answers_what_it_has`.
