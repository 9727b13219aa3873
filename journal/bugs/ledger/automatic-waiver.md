# The controller waived the promise by itself

**Found by** reading: the manual said so. A model tester then reached it with one flipped bit.

**Cause.** With all of a range's voters up and too many disks lost, waiting brings nothing back, so the controller went on. Every retry of a lost key ran again.
Two emptied disks of three also passed for a mere restart, though the claims of the last second may have been on those two alone.

**Fix.** Waiting does help: after one retention the lost keys would have expired. Until then the range refuses, unless an operator runs `ledger force-change`.
Each voter reports the runs that wrote its disk, and a term of which a quorum's runs are missing counts as such a loss.

**Failed try.** At first a lost disk was told by no longer being complete. On real nodes the first of two to return copied enough from the third, within a second, to pass.

**Cost.** A lone gateway that loses its disk refuses keyed requests for an hour by default, or until forced. The wait starts again if the leading controller changes.

**Sibling.** After a power cut, damage to a lone gateway's very last commit passed for a torn write, since `last-commit` was not synced. A voter with a quorum of one
now syncs it before it answers, which is a second sync in each commit (`Voter.AloneItTellsDamage…`).

**Not fixed.** A lone gateway that is given an old copy of its disk, made during the run that it was last seated in, cannot know it. That needs a second disk, which [receipts](../../decisions/ledger/receipts-for-a-lone-disk.md) now bring.

**Tests.** `Placement.RangesWhoseDisksAreLost…`, `CopyingEarlierTerms…`, `LostRangesResume…`; tests/faults/test_ledger_store.py: `a_lone_gateway_that_has_lost_its_disk`.
