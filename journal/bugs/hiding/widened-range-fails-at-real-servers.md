# The widened range failed at real servers

Partly superseded by [Hiding withholds what it cannot search](../../decisions/hiding/hiding-withholds-what-it-cannot-search.md).

**Found by** a model tester, who asked twelve kinds of server for about 190 ranges each, directly and through the mesh. nginx and Go's plain file server were right.
The gateway [widens a range](coded-range-is-withheld.md) in order to search it, and its tests had used only a server that follows the standard.

| Server | The client got | Cause |
| --- | --- | --- |
| Go 1.19, a precompressed file | **Wrong bytes:** a piece of the text, under the offsets of the file | A coded range without `Content-Length` was taken to be compressed after it was cut |
| Express, Flask | 416 for `bytes=-100` | They refuse a suffix that is longer than the file |
| Handlers written by hand | 416, or a hang, near a file's end | They refuse a last byte past the end, or promise it |
| Tornado | 200 for every range | It answers so if the range covers the file |

**Fix.** The application is only ever asked for `bytes=N-`, which every server must take from media players. The gateway stops reading behind the client's range,
and closes the connection if over 256 KiB are left. A 200 that offers ranges is cut too, if it has a strong `ETag` that fits any `If-Range`. A coded range without a length is read
for up to 8 MiB, since its length tells whether it was compressed before or after the cut. A longer one goes to the client as the whole body.

**Cost.** A short range of a long file costs a connection to the application, and what that had already sent. A handler that reads its whole range into memory
now reads to the file's end.

**A bug of that fix,** found by another model tester: at first every 200 that offered ranges was cut, so `curl -C -` joined two versions of an export that is made anew each time (`Ranges.A200IsNotCutIfTheNextMayDiffer`).

**Still open.** To ask again would cure these, but the request would then reach the application twice.

- A suffix that begins past 32 MiB gets 200 and the whole body. HTTP allows that, which it does not say of the 416, but a reader of archives pays for it.
- Each short range of a long file cuts the application's answer, and a Node handler that only pipes its file then leaks it (`does_not_cut_the_applications_answer`).
- A server that shortens ranges gives 502 past its first piece, [whatever the client accepts](archive-read-in-ranges.md).

**Tests.** `Ranges.AServerIsAskedForNothingPastTheEnd` and `AServerMayAnswer200*`; in tests/faults/test_hiding_gaps.py `has_the_right_bytes` and `does_not_draw_a_long_body`.
`long_file_comes_alone` and `shortens_ranges` are expected to fail.
