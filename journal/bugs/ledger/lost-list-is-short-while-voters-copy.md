# `ledger lost` left out keys while returning gateways copied

**Found by** a model tester. The second gateways of three origins returned together. While they copied the logs, `ledger lost` listed 32 of 40 lost outcomes, with no warning and exit code 0. A key that the operator never sees stays unresolved, and runs again after the retention.

**Cause.** `Voter::answer_survey` names only keys of the ranges that a voter has in the open term. Where all of a range's voters are new, the earlier ones keep silent and the new ones do not have the key yet.

**Fix.** It is not fixed yet.

**Test.** `test_the_list_of_lost_outcomes_is_whole_while_returning_gateways_copy` in `tests/faults/test_resolving_under_faults.py`.
