# A restart cut overlapping exports, although another gateway had room

**Found by** a model tester, before any release had it. Five clients fetched exports of 10 s, and a restart reset two after 28 s. 0.4.0 moved the clients, and cut none.

**Cause.** A restart [no longer sent any client away](../../decisions/proxy/what-a-restart-waits-for.md), so some export always outlasted its second hold.

**Fix.** Where it would cut a transfer, it first asks its clients to move, and waits up to twice more. It does so only while another gateway takes clients.

**Cost.** Each further round pauses the remaining clients for up to 4 s. A lone gateway still cuts such transfers.

**Test.** `test_a_restart_moves_clients_whose_exports_always_overlap`.
