# Nothing cleared etcd's quota alarm

**Superseded** in part: [there is no quota now, and nothing is defragmented](../../decisions/store/not-trusting-etcds-reads.md).

**Found by** reading. Once a member passed 8 GiB, etcd would refuse every write for good, restarts included.

**Fix.** Each controller that sees the alarm compacts, defragments its own member, and clears it. If the live data alone is too much, the alarm returns and that repeats every 10 s.

**Test.** `EtcdStoreTest.TheQuotasAlarmClearsByItself`, which raises the alarm by hand. No store was filled to 8 GiB.
