# Each restart of a gateway gave every client a new allowance

**Found by** a model tester. One rolling restart of three gateways passed 40 requests at a limit of 10 a day.

**Cause.** The meters are not handed over, and gateways tell each other only of new spending.

**Fix.** On each new session a gateway sends all its meters, and the other takes as many requests as it lacks, so that several copies count once.
A gateway that ends in order also leaves them in its runtime directory, which covers a mesh with one gateway.

**Cost.** Requests of the last 100 ms before a new session can count twice. The counts are still lost if every gateway crashes or reboots at once.
After a crash they come back at up to 20,000 values a second.

**Test.** The two tests of a daily limit in `tests/faults/test_limit_periods.py`.
