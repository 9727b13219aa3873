# A client that had paid behind a redirect, and started again, was told to use a new key

**Superseded in part:** [a request behind a redirect now gets 409 where this says 422](chain-advises-a-new-key.md).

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

**Three more ways,** the last two found by a model tester:

| What showed | Cause | Fix |
| --- | --- | --- |
| `curl --digest` paid, started again and got 422 | Its first try has no body, and a 401 leaves no trace, since any stranger's would take room | A request with neither a body nor `Authorization` gets 409 if its headers differ from the holder's too. It could not have read the answer anyway, since each digest differs |
| With a ticket in each `Location`, a client that had paid behind the second was replayed the first, and got 422 at its target | Each trace stood for one target | The traces of a key, method and body are one chain, stored and walked like redirects that do not decline. A request that finds the chain and fits no step gets 409 |
| After 307 was taken out of `declining_statuses`, earlier keys got 422 | A trace was looked for only while one was listed | It is always looked for. That is now a lookup: as a claim it wrote to disk, and of two equal requests one got 409 |

**Cost.** A ledger entry for each listed 307 or 308. In every service, a digest and a copy of each keyed request's description, and a lookup before each 422, which becomes 503 without a majority.

**Left.** The 422 remains where no trace was written or is read: a gateway of 0.2.0 had either request, the gateway died or lost its majority just then, or the source had used up its share of the ledger's space.
It also remains for a declined request that had a body, if its client paid with another body and then returns to the first.

**Tests.** In tests/faults/test_redirect_chains.py: `at_its_head`, `after_a_change_of_account`, `listed_as_declining` and `only_to_its_own_request`. Also `behind_a_challenge`, `location_varies`, `ceased_to_decline` and `step_by_step`.
