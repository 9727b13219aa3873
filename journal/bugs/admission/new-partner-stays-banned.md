# Listing a banned merchant in `partners` did not lift its ban

**Found by** a model tester. After the edit and a reload of every node, its packets were still dropped. Adding it to `protected` worked at once.

**Cause.** Only the making of a ban looks at `partners`.

**Fix.** See [the fix and its cost](bans-that-could-not-be-lifted.md).

**Test.** `test_a_banned_merchant_is_served_once_it_is_a_partner` in `tests/faults/test_partners.py`.
