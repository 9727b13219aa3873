# A client that read nothing was sometimes kept 13 s too long

**Found by** a whole run of the tests, in which `test_a_steady_reader_is_kept_and_one_that_reads_nothing_is_reset` failed. Of 24 such clients, 5 were then reset after 88 to 90 s, not 75.

**Cause.** `Stream::send` took any write that succeeded for progress, and began its patience anew with each call. But our own kernel can take more while the client takes nothing.

**Fix.** Progress is a change in the bytes written less those unacknowledged, and the stream remembers it between calls. All 24 were then reset within 75.5 s, and 8 slow readers were kept.

**Test.** The same, unchanged.
