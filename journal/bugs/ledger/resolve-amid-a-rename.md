# An answer that was supplied amid the reloads of a rename was never replayed

**Found by** a model tester.

**Cause.** The command went to a gateway that had not reloaded, which changed only the former scope.

**Fix.** A gateway refuses to resolve while the record shows that others have gone on to a scope that it lacks. It cannot resolve there itself, since it may not know the account.

**Cost.** The operator must finish the reloads first.

**Tests.** `test_an_answer_that_is_supplied_amid_the_reloads_of_a_rename_is_replayed`.
