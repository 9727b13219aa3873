# A capacity below the rules in force passed every check

**Found by** a model tester. With 15,000 rules, `rules.capacity` was lowered to 2,000. Every reload and `status` passed. Each site that later restarted stayed dark.

**Cause.** Nothing compared a new setting with the rules that the leader holds.

**Fix.** The leader refuses a reload that lowers either capacity below its rules. One that starts with such a setting lacks it in `status`, until the setting is raised or rules are removed.

A site that was started with that setting all the same stayed dark. It cannot know the rules before it makes its tables, and those cannot grow. So when two versions in a row do not fit, it notes twice
their size in its runtime directory and restarts, by a handover if it is serving. Tables of the largest size at every site would have been simpler, and three times as large.

**Cost.** Such a site starts twice, and takes more memory than its setting allows.

**Test.** `test_a_capacity_below_the_rules_in_force_is_refused_or_reported`, `test_a_site_that_starts_with_less_capacity_than_there_are_rules_serves`, `test_a_serving_site_makes_room_for_rules_that_pass_its_own_capacity`.
