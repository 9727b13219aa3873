# A full ledger disk never recovered

**Found by** a model tester. Clients went on sending after the first 503, and a retention later every keyed request was still refused.

**Cause.** A full voter stored the release of each claim that it refused, until no byte was left. Opening must write, so it never opened again, and a closed store does not age.

**Fix.** A full voter stores only updates of attempts that it knows, and rewrites no open keys. Room is checked for each claim, counting what is yet to be committed and archived, and answers leave half the reserve alone.
A store that has failed for a whole retention holds only expired keys, so on a full disk it deletes them before it opens. That also frees one that 0.2.0 has filled.

**Siblings.** Each lost key was written again every 10 s, 360 times in a retention; now only when the log has grown, in a new term, or to save its note. `size_bytes` read a journal that had failed to open.

**Cost.** Opening reads up to 8 records for each open key.

**Tests.** tests/faults/test_ledger_store.py: `a_full_voter_keeps_its_reserve`; `Voter.WhenFull…`, `Voter.ADiskWithNoByteToSpare…`, `BookTest.LostKeysDoNotFillTheLogByThemselves`.
