# A test of resets failed once in 300 runs

**Found by** CI, which refused a whole submission for `TightTable.KeepsTheLatestEndedRunBesideItsSuccessor`. It then failed 5 of 1,600 runs, and 6 of 1,750.

**Cause.** The test was wrong. Its rig runs on virtual time, but its clients are kernel sockets, and each still owed a delayed acknowledgement.
Usually that left while the gateway was restarting, when the test drops all resets. If the restart took under 40 ms, it left afterwards and rightly drew the reset,
so the test's own `send` took the error that it meant to look for. A trace of a failing run shows six such acknowledgements.

**Fix.** `Rig::call` and `Rig::converses` have the client acknowledge at once. No assertion changed.

**Failed try.** Doing so in `call` alone. `converses` starts the timer again, and a model tester saw 8 of 400 runs fail on busy cores.

**Wrong guess.** That a slow machine caused it: a sleep and an overload both hid it.
