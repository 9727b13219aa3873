# Closed orphans held permits for a minute

**Found by** a model tester. It made the rare failure of `shards_die_one_by_one_beside_a_frozen_server` repeat, by dropping the dead shards' FINs for a while.

**Cause.** An orphan's expiry was read while it was in FIN_WAIT1, when the timer is only the next retransmission. Once it had closed, it looked as if the kernel had given it up. `FarEnd` then wanted to ask the application, but could not bind a port in TIME_WAIT.

**Fix.** The listing includes TIME_WAIT, which proves that the application has closed.

**Not taken.** Giving FIN_WAIT1 the whole `tcp_fin_timeout`. The kernel also gives up in that state, behind a partition, and the connection would then pass for closed.

**Cost.** The listing is longer on a host with many closed connections. It is made twice a second, and only while orphans hold permits. Not timed.

**Test.** `test_permits_come_back_though_dead_shards_closes_were_lost`.
