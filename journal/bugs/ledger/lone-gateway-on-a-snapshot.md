# A lone gateway on a snapshot of its disk ran keys twice

Superseded in part by [receipts](../../decisions/ledger/receipts-for-a-lone-disk.md).

**Found by** a model tester. The state directory was copied while the gateway ran, and put back after 50 more payments. All 50 ran again, with no warning.

**Cause.** A lost or old disk was told by the runs that it lacks. A copy made since the last start lacks none, and nobody else knew how far the log had got.

**Fix.** The gateway tells the controllers and the sites where its log ends, ahead of the votes in that commit. They write it down, and hand it back as the first
message of each session. A voter whose log is shorter gives up its runs, and from there on it is the known case of a lost disk: it replays what it has, and refuses
other keys for a retention or until forced. Sites are among the keepers because a small mesh often has its controller on the gateway's own disk.

The voter judges, and not the controller. So a word that comes late still works, and a keeper needs to know nothing.

**Not taken.** A seat for the controller would be exact, but payments would stop whenever it does. Inode numbers tell a copied file and not a block device's snapshot.

**Cost.** Up to 50 small messages a second to each keeper, and one small file a second there. A snapshot is still missed if no keeper heard of any later key.

**Tests.** The three on snapshots in `tests/faults/test_ledger_store.py`, and `Voter.DisownsItsPastOnlyIfItsLogOnceReachedFurther`.
