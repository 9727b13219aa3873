# A restart took out a node that served well on a slow or hung disk

**Found by** a model tester. A gateway whose syncs took 4 s held its clients for 29 s. A site whose disk hung withdrew its routes after 20 s, until the disk came back.

**Cause.** Both stop serving, and then wait for the disk.

**Fix.** It is not fixed yet.

**Test.** `test_a_gateway_with_a_slow_disk_holds_its_clients_only_briefly_in_a_restart` and `test_a_site_whose_disk_hangs_keeps_its_routes_through_a_restart` in `tests/faults/test_restart_gaps.py` are expected to fail.
