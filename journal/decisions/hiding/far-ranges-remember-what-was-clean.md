# A worker remembers how far a file was clean

**Problem.** Once [every range was searched from its body's start](hiding-withholds-what-it-cannot-search.md), a download in pieces took quadratic time,
and a range of five bytes drew a file of any size from the application.

| Option | Result |
| --- | --- |
| Ask for the piece, and again from the start if it is not plain text | Not built: no request is ever sent twice |
| Trust a type such as video to hold no archive | Not built: the type comes only with the answer, and an archive may lie anywhere |
| Remember a file's clean start under its strong validator. **Kept** | Below |

A piece within that start is asked for with `If-Range`, so a changed file comes whole in the same answer and is searched anew. A search past it goes on to twice
its length, which makes the sum linear. Requests share an entry only if all their other fields and the hidden addresses are equal, since a cookie may choose the body,
and a guess spares an address its mask. The piece is still searched, but an application that changes an archive and keeps both its size and its validator gets past that.

A range that would skip over 1 GiB of what was never searched gets the whole body, which flows only as fast as its client reads. The price is that such a download starts again.

**Measured.** 256 MiB of random bytes from nginx, in 64 pieces on one connection. One run each, on a busy machine.

| | Seconds | MiB that nginx sent |
| --- | --- | --- |
| 0.3.0, which leaked | 7 | 488 |
| Always from the start | 156 | 8,408 |
| Remembering | 19 | 938 |

**Left.** Coded files, those without a validator and what follows a mask still take quadratic time. A client that varies its requests can keep eight reads of 1 GiB going at a worker,
and reach further in steps. A server that shortens ranges gives 502 past its first piece. 0.3.0 served its pieces past 32 MiB, but to do so safely needs a second request.

**Tests.** tests/faults/test_far_ranges.py, where `drawn_again` and `gigabytes` fail without this. `Ranges.AServerMaySendLessThanItIsAskedForFarIntoABody` is an open bug.
