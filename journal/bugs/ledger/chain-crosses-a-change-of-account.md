# A chain of redirects that crosses a change of account gets 422

**Superseded in part:** [a request behind a redirect now gets 409 where this says 422](chain-advises-a-new-key.md).

**Open.** Found by a model tester. `account_header` is being added. The first of two redirects comes from a gateway that has reloaded, and the second from one that has not. The third request gets 422 for good, and does not run.

**Cause.** The present scope lacks the second step, and finds a mismatch. The former scope knows both, and its claim is given back.

**No fix was built.** To run the request under the former claim alone would forget it when the `former_` lines go, which may be before its retention has passed, and then it could run twice. The missing step would have to be copied to the present scope first.

**Test.** `crosses_a_change` in tests/faults/test_redirect_chains.py is expected to fail.
