# `ledger lost` left out keys while returning gateways copied

**Found by** a model tester. It listed 32 of 40 lost outcomes, with no warning.

**Cause.** A voter named only keys of its ranges in the open term. Where all of those voters were new, none had the key yet.

**Fix.** Voters of earlier terms name theirs too. Each key is looked up at a majority before it is listed, as before.

**Test.** `test_the_list_of_lost_outcomes_is_whole_while_returning_gateways_copy`.
