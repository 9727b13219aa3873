# One of several voters never took back the answers that it had lost

**Found by** reading. With a journal emptied, the others' copies hid the loss until they were gone too.

**Cause.** A record still says `answered` when its answer has gone, and only a voter that was to be the last one looked.

**Fix.** On opening its disk a voter tries answers of every age, some 2,000 records at most. If one that should be there is not, it copies all answers again, and stores those that it cannot read.

That seldom finds one bad bit, and never damage that comes later. So a voter also reads all its answers back in turn, and copies those of a range again if one is damaged.

**Cost.** Up to 16 MiB of reads at each start, and then 2.5 MB or 2,500 records a second, with a minute's rest after each pass. A voter that stores more than that checks only a part.

**Tests.** `test_one_of_three_voters_takes_back_the_answers_that_it_had_lost` and `single_damaged_answer`.
