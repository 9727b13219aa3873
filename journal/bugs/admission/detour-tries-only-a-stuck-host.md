# Detours failed at a stuck host while another was idle

**Found by** a model tester. An origin had no application, and one of two hosts had frozen shards. Of 120 payments, 13 got 503 `no_application` and 7 got 502.

**Cause.** Hosts are drawn by their supervisors' reports, which go on while the shards are frozen. A request that drew a host known to be stuck was refused, and a repeat after silence could draw the same host again.

**Fix.** In both cases it draws again among the other hosts within reach. With none, it keeps the first draw.

**Cost.** None measured.

**Test.** `tests/faults/test_stalled_hosts.py`.
