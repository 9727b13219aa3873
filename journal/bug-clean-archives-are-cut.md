# The search of archives cut clean downloads

**Found by** a model tester, before release. Of 40 downloads at once of a clean `.zst` file with a window of 8 MiB, one worker cut 16. A `.zst` of 400 MB of zeros got 502. All had arrived before archives were searched.

**Cause.** Archives got the limits of content codings. But an application can be asked for another coding, and not for another file.

**Fix.** Where a window does not fit, the text outgrows the ratio or a header never ends, the search of that body's archives stops and the gateway logs a warning.
The rest passes as 7z does, and its plain bytes are still masked.

**Cost (open).** An address behind that point leaves, as it did in 0.2.0, and an outsider can use up the room for zstd's windows with slow downloads. ZIP, gzip and PDF need no such room.
`test_an_address_does_not_pass_in_an_archive_behind_an_empty_disk` is expected to fail.

**Passed over.** Waiting for room: windows grow as they are read, so half-grown ones would wait for each other.

**Tests.** `test_a_clean_archive_of_an_empty_disk_arrives`, `test_clean_archives_arrive_though_their_windows_do_not_fit`, `Archives.PassWholeWhereverTheSearchIsGivenUp` and `Archives.PassIfAHeaderNeverEnds`.
