# A moved host's keys were dropped while they were running or recent

**Found by** a model tester. A retention after the move, the retry of a long batch ran beside it.

**Cause.** A gateway reported an old use only when it admitted a request, and not when it renewed or settled a claim.

**Fix.** It reports it then too. By reading, a key that an operator resolves after the move still goes with its scope, a retention after the move.

**Test.** `test_moves_beside_batches.py`.
