# On busy cores the worst 5 s use under 95% of the cap

Open. Found by a model tester, on making the tests against real servers judge every span of 5 s, as the promise does, and not their median.

With answers of 0.5 s behind nginx, Node and threads, the median is about 97% and the worst span 95.6 to 96.6% on spare cores. With three
such tests on two cores the worst was 93.8 to 96.0%, and with six 77 to 93%. The likely cause is that permits come free in bunches, so that a
span which misses one loses more than the 2% that the wait after a 100 costs. The load's generator shared those cores, and was not ruled out.
Excusing spans in which a core paused for 20 ms did not help: there were no such pauses.

`test_a_slow_server_that_says_100_uses_95_percent_of_its_cap` judges the worst span as an open bug, and fails outright on a median under 95%.

One run of `tests/independent/schedules/sluggish-nginx.txt` on four cores had 21 of 42 spans under 95%, the least 92.2%, and no second over the
cap. Its judge found the machine too busy to judge timing.
