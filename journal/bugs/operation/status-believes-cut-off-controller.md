# `status` believed a controller that was cut off

**Found by** a model tester. The first of three controllers lost its routes to the other nodes. `status` said that nobody led and that
all the rest were down, which by the manual invites forcing the one stale store.

**Cause.** Each controller answers `/v1/status` by what it hears, with 200, and the command took the first answer.

**Fix.** An answer speaks for the mesh only if it names a leader and hears most controllers. Otherwise the command asks the
others, and falls back on the one that hears most nodes, naming it. This sits in `Context::call_raw`, since `ledger` and `filter` commands find their nodes the same way.

**Cost.** Without a leader, `status` waits up to 3 s for each controller that is out of reach.

**Test.** tests/faults/test_status.py: `status_does_not_believe_a_controller_that_is_cut_off`.
