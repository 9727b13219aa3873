# Ranges leaked addresses, and did not fit their bodies

Partly superseded by [Hiding withholds what it cannot search](../../decisions/hiding/hiding-withholds-what-it-cannot-search.md).

**Found by** model testers. Three faults had one cause:

- an address could be read in ranges that were each too short to hold it;
- a range from the middle of a clean gzip file got 502, where 0.2.0 passed it unsearched;
- a small body whose URL was pointed at the service did not fit a later range, which kept the application's offsets.

**Cause.** Each range was searched alone.

| Cure | Cost |
| --- | --- |
| Drop `Range` | No download can be resumed, and a client that does not look at the status joins the wrong bytes |
| Always fetch from the start | A download in pieces takes quadratic time, and one request for a last byte draws a whole file from the application |
| Ask again once the answer turns out to be coded | A request reaches the application twice |
| Ask from an earlier place on, and from the start if the client accepts a coding and that is within 32 MiB. **Kept** | Below |

**Fix.** `Range` in src/proxy/hiding widens the request and cuts the searched answer. A piece that is the whole body is masked as its 200 would be, so
small bodies fit. Some middleware compresses a range after it has been cut. Its length then differs from its `Content-Range`, and it is decoded and cut as text.

**Cost.** The application sees another `Range`, so a signature over that field fails. It sends up to 32 MiB that nobody wanted. Several ranges get the
whole body. A server that shortens ranges gives 502 to a client that accepts a coding, if its piece ends before the client's range; media players accept none.

A first version also widened the range's end, which [many servers do not take](widened-range-fails-at-real-servers.md).

**Still open.** A coded body cannot be resumed past 32 MiB, or by a client that says it accepts no coding. To pass it unsearched would break the promise on addresses.

**Tests.** `Ranges.*`, and in tests/faults/test_hiding_gaps.py `read_in_ranges`, `fits_a_later_range` and `can_be_resumed`, whose far case is expected to fail.
The application in that last test used to send one fixed piece whatever it was asked for, which no cure could search. It now honours `Range`.
