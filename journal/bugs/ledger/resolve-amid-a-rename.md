# An answer that was supplied amid the reloads of a rename was never replayed

**Found by** a model tester. Two of three gateways had reloaded with `former_name`, and one of them stored a 502. `resolve done --answer` exited with 0 and said that repeats get the 201. They went on getting the 502, after the last reload too.

**Cause.** The command goes to the first gateway by name (`api_at_a_gateway` in `src/cli/ledger.cpp`). One that has yet to reload knows only the former scope, and a retry prefers the answer of the present one.

**Fix.** It is not fixed yet.

**Test.** `test_an_answer_that_is_supplied_amid_the_reloads_of_a_rename_is_replayed` in `tests/faults/test_resolving_under_faults.py`.
