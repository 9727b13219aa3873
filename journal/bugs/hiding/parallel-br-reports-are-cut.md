# Large br responses that are fetched together are cut

**Open.** Found by a model tester. Of 60 reports of 10 MB, 6 to 12 were cut, though their server obeys `Accept-Encoding`. All arrive with gzip, or 20 at a time. Release 0.4.0 does the same.

**Cause.** All are asked for before memory is short, so none is asked for gzip. [A window that grows near the limit is cut](br-streams-fill-memory.md).

**A try** made growing windows wait from 32 MiB below that limit, with one at a time going on, as archives do. Two runs still lost 2 and 7 reports, so it was not kept. To reserve a window when a request offers br was not tried.

**Test.** `tests/faults/test_parallel_compressed_reports.py` is expected to fail.
