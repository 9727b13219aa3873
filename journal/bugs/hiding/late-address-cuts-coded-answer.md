# A late address cut a long compressed answer

**Found by** the developers, as a limit of the design.

**Cause.** After 4 MiB the head left with the application's `Content-Length`. A splice has another length, so the answer could only be cut.

**Fix.** A coded body whose head leaves before its end goes in chunks, and can be spliced like any other.

**Cost.** That first took the length from clean downloads of 10 MB. So up to 32 MiB are now held, for 5 s and while memory is plentiful. A longer or slower
coded answer arrives byte for byte, but without its length. Unflushed br past 1 MiB and stacked codings still have no seam, and are cut.

**Tests.** `late_address` in tests/faults/test_hiding_gaps.py, and `Relays.ACleanAnswerKeepsItsCodedBytesAtAnySize`.
