# One address could make every payment late with ranges of two bytes

**Found by** a model tester. One address asked on 200 connections for two bytes near the end of a 30 MB file. None of 80 payments was on time, and 44 failed.

**Cause.** All that lies before a range is searched. Each byte of a response earned its usual work for free, although the client never has to receive these.

**Fix.** Skipped bytes earn nothing, so their search is [charged to the source](../../decisions/proxy/costly-work-takes-turns-by-source.md) and takes turns.

**Cost.** On a busy shard, a download that resumes far into a file begins later.

**Test.** tests/faults/test_costly_ranges.py.
