# A mask spoilt an uncompressed ZIP entry

**Found by** a model tester. A ZIP that named the application in an entry without compression arrived under a 200, and failed its checksum.

**Cause.** Only compressed entries counted as an archive. The others were masked like any bytes.

**Fix.** From the first such entry on, an address withholds the answer, as it does in a compressed one, and the loopback address is left.

**Passed over.** Mending the checksum: it has usually left, in the entry's header, before the address comes. Following the entry's end: a streamed entry states none.

**Cost.** An address in plain text behind such a ZIP, as in a tar file, withholds an answer that could have been masked.

**Tests.** `test_a_zip_with_an_address_in_a_stored_entry_is_whole_or_withheld` and `Archives.AreWithheldIfAMaskWouldSpoilAStoredEntry`.
