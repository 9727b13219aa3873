# `former_name` turned `repeat_lost` off

**Found by** a model tester. 10 of 10 lost payments got 409 at every repeat.

**Cause.** The claim in the former scope looked its settings up under the former name.

**Fix.** Both claims take them from the request's edition.

**Cost.** None.

**Test.** `test_repeat_lost_holds_under_a_former_name`.
