# One of several voters never took back the answers that it had lost

**Found by** reading. With a journal emptied, the others' copies hid the loss until they were gone too.

**Cause.** A record still says `answered` when its answer has gone, and only a voter that was to be the last one looked.

**Fix.** On opening its disk a voter tries answers of every age, some 2,000 records at most. If one that should be there is not, it copies all answers again, and stores those that it cannot read.

**Cost.** Those reads at each start, and one whole copy after such damage. One bad bit is seldom found, nor is damage before the next start. To find it takes reading every answer, which was not built: `single_damaged_answer` is expected to fail.

**Test.** `test_one_of_three_voters_takes_back_the_answers_that_it_had_lost`.
