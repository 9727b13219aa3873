# A few hundred small requests took a gateway out

**Found by** a model tester. A word of 376 letters held 1.1 GB within three layers of gzip, and an error page repeated it. Thirty seconds after its client had left, 8 to 20 of 100 payments were served.

**Cause.** Each search took turns equally with payments, and went on for a client that had gone.

**Fix.** [Costly work takes turns by source](../../decisions/proxy/costly-work-takes-turns-by-source.md), in responses, replays and WebSockets. A search that has to wait ends if its client has reset.
That alone would let an attacker add a key, or close in place of resetting. So of the inflated responses whose clients may have left, a source keeps only the last.

**Cost.** A response that unpacks to over 1 MiB plus 100 times its size can be withheld from a client that has half-closed, while its source has other costly work.

**Test.** `test_an_archive_that_the_application_repeats` in tests/faults/test_costly_requests.py.
