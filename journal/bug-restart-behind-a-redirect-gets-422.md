# A client that had paid behind a redirect, and started again, was told to use a new key

**Found by** two model testers, with `curl -L`. Nothing ran twice, but a client that obeys that 422 pays again.

**Cause.** Where the redirect was not stored, its follower took the key itself, and the first request then looked like another. There were three ways to that.

| The redirect | Now |
| --- | --- |
| Came at the head of a long upload, and so counted as a rejection | It is stored, with a digest of as much of the body as had come |
| Was stored before a change of account or name, and followed after it | What the former scope knows outranks the present one's `mismatch` |
| Is listed in `declining_statuses` | It leaves a trace under a key of its own, which is read in place of a 422 |

**The trace.** The first request must run again while its follower has not, and be replayed once it has. That seemed to need two keys claimed at once. It does not: the real key alone decides what runs,
and the trace only changes what a refused request is told. So nothing waits for it to be written. In 150 chains, each sent twice at once and then again while a gateway was killed, nobody got 422 and no payment ran twice.

**A failed try** stored a listed redirect like any other. The test passed, but the three clients for which one lists it all failed: a new token got 409, so did a client back from a login server,
and one back from a waiting room was replayed the redirect.

**Cost.** Only in a service that lists 307 or 308: a ledger entry for each such answer, and a second claim before each 422.

**Open.**

- A declined request that was not redirected, such as the first try of curl's digest authentication, which has no body. The same trace would serve, but any stranger's 401 would then take room in every ledger.
- The 422 remains where no trace was written or is read: a gateway of 0.2.0 had either request, the gateway died or lost its majority just then, or the source had used up its share of the ledger's space.
- The first redirect stays the trace. If each `Location` differs, as with a ticket, a client that missed the first and paid behind the second is replayed the first, and gets 422 at its target. A model tester found this and the next; no fix was tried.
- Once 307 and 308 are taken out of `declining_statuses`, no trace is looked for, so keys from before that reload get the 422. Looking always would cost every service a second claim before each 422.

**Tests.** In tests/faults/test_redirect_chains.py: `at_its_head`, `after_a_change_of_account`, `listed_as_declining` and `only_to_its_own_request`. `behind_a_challenge`, `location_varies` and `ceased_to_decline` are expected to fail.
