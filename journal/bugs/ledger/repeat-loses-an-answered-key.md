# A repeat made an answered key look lost

**Found by** a model tester. While a service had `former_` lines, 15 or 16 of 16 keys that were paid before the change got `key_outcome_lost`, after a gateway had lost power amid their repeats. Nothing ran twice.

**Cause.** A key is [claimed in both scopes at once](../../decisions/ledger/changing-a-key-scope.md). A repeat wins the present one, and releases it when the former replays. If its gateway dies in between, that claim is lost, and the present scope's verdict went first.

**Fix.** An answer that the former scope can replay goes before anything but another replay.

**Left.** `ledger lost` still lists the claim. Resolving it either way changes no answer while the `former_` lines stand.

**Test.** `test_a_key_from_before_a_change_stays_answered_if_its_repeat_dies_with_a_gateway`.
