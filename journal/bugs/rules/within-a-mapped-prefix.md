# `rules list --within` found nothing in a mapped prefix

**Found by** a model tester. `add` and `explain` read `::ffff:11.0.0.0/120` as IPv4, and `--within` did not.

**Fix.** It goes through `unmapped` like the others. **Test.** `test_a_list_is_searched_within_a_mapped_prefix`.
