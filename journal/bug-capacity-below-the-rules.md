# A capacity below the rules in force passed every check

**Found by** a model tester. With 15,000 rules, `rules.capacity` was lowered to 2,000. Every reload and `status` passed. Each site that later restarted stayed dark.

**Cause.** Nothing compared a new setting with the rules that the leader holds.

**Fix.** The leader refuses a reload that lowers either capacity below its rules. One that starts with such a setting lacks it in `status`, until the setting is raised or rules are removed.

**Left.** A site that is started with that setting all the same has no room, and stays dark.

**Test.** `test_a_capacity_below_the_rules_in_force_is_refused_or_reported`.
