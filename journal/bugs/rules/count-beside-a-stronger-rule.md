# A `count` rule counts nothing beside another list's rule with the same conditions

**Open.** **Found by** a model tester.

**Cause.** `Table::strongest` serves one rule for each match, and the served log, the archives and the filter all have the match as their key.

**Not tried.** A second key for `count` rules changes that format, and nodes of 0.5.0 would let the `count` replace the stronger rule. It needs a release that reads the new form first.

**Test.** `test_a_count_rule_counts_beside_another_lists_limit` is expected to fail.
