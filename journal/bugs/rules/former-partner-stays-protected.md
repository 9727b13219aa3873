# Gateways went on protecting a partner that `sync` or `clear` removed

**Found by** a model tester. The address flooded for 40 s without a ban.

**Cause.** Whether protection had changed was worked out before a sync's removals were added.

**Fix.** The removals come first.

**Test.** `test_gateways_learn_that_a_partner_is_no_longer_protected`.
