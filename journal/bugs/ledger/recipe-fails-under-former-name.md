# Under a `former_` line the recipe freed everything

**Found by** a model tester. The second line failed with "several accounts or services", and the third freed 5 of 5 charged payments.

**Cause.** A request has an entry in each scope, and nothing said that the two are one. The third line did not depend on the second.

**Fix.** Entries with the same binding are resolved together, and the third line frees only what the second has cleared.

**Cost.** None.

**Test.** `test_the_commands_cover_a_former_scope`.
