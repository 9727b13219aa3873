# A very slow voter was worse than a dead one

**Found by** a model tester. With one disk syncing 10 s slower, a second gateway's loss had 23 to 29% of payments refused. With the first one dead instead, none were.

**Cause.** A voter counted as failed only while its last step was over 3 s old. After each sync it looked well for 3 s, was seated again, and displaced its healthy sibling.
A term whose other member then died could be known only from the slow voter's log.

**Fix.** A voter that is held up stays in doubt until a trial write takes under a second. After 2 s of doubt it is seated only where there is no majority without it.
Waiting for a few quick steps would not do: a voter without ranges writes nothing, so its steps are quick. A growing back-off would still seat it now and then.

**Test.** `test_a_slow_voter_stays_out_of_its_seat_so_that_another_may_fail`. Without the fix the voter is back in its seat within 14 s.
