# A new leader forgot how far a recovery had got

**Found by** a model tester, in two ways. After a forcing with half of the sites blank, each election blocked exports again. And a forced store lost `frozen` if its leader restarted between two sites' reports.

**Cause.** An import or `rules resume` settled the doubt only for its own term. The modes that sites remembered were only in the leader's memory.

**Fix.** Both are stored: the first by [the sites' witnesses](export-before-any-site-reports.md), and the second until most sites have reported.

**Tests.** `still_exports` and `return_in_turn` in `tests/faults/test_recalled_state.py`.
