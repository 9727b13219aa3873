# One bad bit made the last copy of the ledger discard itself

**Found by** a model tester, in three ways: after shrinking to one gateway, while growing from one, and at two voters while the third was down. 500 of 500 payments ran twice.

**Cause.** A store was set aside whole if mesh.toml had had more than one seat when the process started. The controller then [waived the promise](automatic-waiver.md).

**Fix.** Asking who else has the keys would still throw away a good store for one record. So nothing readable is discarded any more.
The journal has a second copy of every record for as long as the answers are kept, and a damaged file is written again from it. Without the journal, the index still says whose record it was, and the voter abstains on that key.
Its log then makes no reader complete, or two new voters could outvote it. Where it cannot tell which keys are lost, it keeps the rest and is incomplete, like an empty disk.

**Considered.** Correcting one bit by trying all against the checksum mends no bad sector.

**Cost.** Mending reads one journal, of up to 256 MiB, on the voter's thread. A gateway that joins a lone one with an unreadable key stays `merging` until that key expires.

**Tests.** tests/faults/test_ledger_store.py: `two_voters_with_a_damaged_key_each`, `a_damaged_commit_costs_no_later_one`; `Seeded.DamagedRecordsAreWrittenAgainFromTheirJournal`; `Upkeep.ALogWithADamagedKeyMakesNobodyComplete`.
