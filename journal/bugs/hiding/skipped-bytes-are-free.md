# One address could make every payment late with ranges of two bytes

**Found by** a model tester. One address asked on 200 connections for two bytes near the end of a 30 MB file. None of 80 payments was on time, and 44 failed.

**Cause.** All that lies before a range is searched. Each byte of a response earned its usual work for free, although the client never has to receive these.

**Fix.** Skipped bytes earn nothing, so their search is [charged to the source](../../decisions/proxy/costly-work-takes-turns-by-source.md) and takes turns.

**The same kind.** The search runs ahead of the client, so closing each download after its first byte did similar harm, in four of four runs. Now [only bytes that were sent](abandoned-exports-are-free.md) earn their work.

**Cost.** On a busy shard, a download that resumes far into a file begins later, and one in many ranges may take turns.

**Test.** tests/faults/test_costly_ranges.py.
