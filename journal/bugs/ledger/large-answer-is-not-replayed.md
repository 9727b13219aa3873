# The repeat of a request whose answer was over 1 MiB gets 409

**Open.** Nothing runs twice, but a client that lost that answer must look its payment up.

**Cause.** An answer travels to every voter in one message, on the session that also carries claims, so its size is limited.

**A try** raised the limit to 16 MiB. The test, with 1.5 MB, passed. Then three gateways on two busy cores got 24 keyed requests with answers of 15 MB, beside 160 small payments. One run each:

| | 1 MiB | 16 MiB |
| --- | --- | --- |
| Small payments that got 503 | 0 | 1 |
| The slowest of them | 0.6 s | 6.8 s |
| A gateway's peak memory | 195 MB | 522 MB |
| Repeats of the large ones | 24 got 409 | None was replayed: 23 got 503, and one, which had been refused before, ran |

An answer of 17 MB got 409 as before. So a higher limit moves the bug, and lets one client hold up others. It was not kept. Why 15 MB could not be read back was not traced.
A fix would store long answers in pieces, apart from the claims, and would still need a limit.

Two smaller changes were weighed, and not built. Applying the limit after compression does nothing for the test's random bytes, or for a PDF or an archive. A limit of 2 MiB would fit the test and only move the bug.
No design removes it: a replay may not run the request again, so it needs the stored bytes, and a response can be longer than any disk.

**Test.** `large_answer` in tests/faults/test_repeats.py, which is expected to fail.
