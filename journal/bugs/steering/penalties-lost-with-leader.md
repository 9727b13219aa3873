# A new leader forgot the penalties of failures

**Found by** a model tester. A link with 1,957 points had none at the next leader.

**Cause.** A change of what is announced was stored only if a plan or command made it.

**Fix.** Any such change is stored.

**Cost.** One write to the store for each second in which a link goes down or comes up.

**Test.** `test_a_new_leader_knows_the_penalties_of_failures`.
