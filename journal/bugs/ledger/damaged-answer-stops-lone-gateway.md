# One damaged answer stopped a lone gateway

**Found by** a model tester. The store did not open, and deleting `last-commit`, as the error advised, dropped every later commit: 100 of 100 payments ran twice.

**Cause.** A commit's only checksum covered its answers, and replay stopped at the first bad commit.

**Fix.** A second checksum leaves the answers out. It counts once a later commit or `last-commit` shows that the commit was not torn. It sits at the end of the blobs, where 0.2.0 passes over it, so the format stays 3.
Replay goes on past a bad commit, and the advice is gone.

**Cost.** 8 bytes a commit. In a journal that 0.2.0 wrote, a damaged answer still costs its commit, until the first restart has archived it.

**Tests.** tests/faults/test_ledger_store.py: `a_damaged_answer_costs_a_lone_gateway_only_that_answer`; `ThreeCommits.*`.
