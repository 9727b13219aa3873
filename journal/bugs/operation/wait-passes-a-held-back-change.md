# `status --wait` passed while a change of voters was held back

**Found by** a model tester. The manual makes it the sign that the next gateway may be removed.

**Cause.** Only `ledger status` showed what the leading controller was waiting for.

**Fix.** It is one of that controller's needs, so `status` names it and fails.

**Test.** tests/faults/test_ledger_store.py: `status_does_not_pass_while_a_change_of_voters_is_held_back`.
