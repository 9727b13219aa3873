# A client that paid behind a redirect from before a move got 422

**Found by** a model tester. A 307 was stored, and its host moved to another service. The client later started again, followed it and paid. One retention after the move, its retry got 422, which advises a new key.

**Cause.** The follower renewed the redirect in the old scope, but not [the mark](scope-expires-before-its-keys.md) of the ended use. Gateways stopped looking there, and the present scope held the follower as a first step.

**Fix.** A request that follows a redirect which its present scope lacks marks the ended uses of the scope that has it, at each renewal and with its outcome.
Another service's redirect counts only if it was for the same host. Otherwise a service that always redirects to the moved host would keep its old use for good.

That left [a redirect between hosts](redirect-between-moved-hosts.md).

**Test.** `from_before_a_move` in tests/faults/test_kept_uses.py.
