# A restart took out a node that served well on a slow or hung disk

**Found by** a model tester. A gateway whose syncs took 4 s held its clients for 29 s. A site whose disk hung withdrew its routes after 20 s, until the disk came back.

**Cause.** Both stop serving, and then wait for the disk.

**Fix.** A restart writes a trial file four times a second, and goes ahead only while that is quick: 1 s at a gateway, and 2 s at a site that announces. After 20 s it fails, and the old program serves on. A site whose disk hangs later leaves the traffic with its standby, and keeps its routes. Skipping the last writes would not do, since an exec waits for any thread that is in the kernel, and the successor needs the disk too.

**Cost.** A node on such a disk can be restarted only through its service. A disk that hangs in the last second before the exec still holds the clients.

**Test.** `test_a_gateway_with_a_slow_disk_holds_its_clients_only_briefly_in_a_restart` and `test_a_site_whose_disk_hangs_keeps_its_routes_through_a_restart` in `tests/faults/test_restart_gaps.py`.
