# A chain of redirects that crossed a change of account could not be followed

**Found by** a model tester. `account_header` was being added. The first of two redirects came from a gateway that had reloaded, and the second from one that had not. The third request was refused for good.

**Cause.** The present scope lacks the second step, so the request fits none there. The former scope knows both, and its claim was given back.

**Not taken.** To run the request under the former claim alone would forget it when the `former_` lines go. Copying the missing step needs its response sealed anew.

**Fix.** A request that has won its claim behind a redirect in the former scope takes the step after the last redirect in the present one. Its retries find it there, as they find any later step.

**Test.** `crosses_a_change` in tests/faults/test_redirect_chains.py.
