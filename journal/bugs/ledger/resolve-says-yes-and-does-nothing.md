# `resolve done` exited 0 and changed nothing

**Found by** a model tester. A corrected `--answer` left another customer's receipt in place, and `done` left a proxy's 502.

**Cause.** An attempt's answer cannot change, and the call returned without a word.

**Fix.** A supplied answer always goes into a successor attempt, whose number marks it as the operator's, so it can be replaced. Whatever would change
nothing gets 409.

**Cost.** A repeated command now fails. An answer that 0.2.0 was given for a lost key has no such mark, and cannot be corrected.

**Test.** `test_resolve_takes_effect_or_fails`.
