# Shrinking to one voter dropped the only good copies of answers

**Found by** a model tester. One of two gateways was short of disk for 8 s, and deleted its answers. The others replayed them, so nothing showed.
When its sibling was retired later, 281 of 300 repeats got 409 `key_answer_withheld`. A damaged journal did the same.

**Cause.** A record still says `answered` when its answer has gone. So the voter counted as having them all, and would not store one again.

**Fix.** A voter that is to be the only one reads all the answers of those that leave, and stores the ones that it cannot read itself.
Doing so whenever a voter leaves was rejected: every drain would copy a whole store.

**Cost.** Going down to one seat reads every answer once from each leaving voter that is up. With more seats, [a voter looks at its start](lost-answers-stay-lost.md).

**Test.** `test_the_last_voter_takes_back_the_answers_that_it_had_lost`, in `tests/faults/test_ledger_store.py`.
