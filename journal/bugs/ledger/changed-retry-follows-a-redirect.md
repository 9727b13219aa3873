# A changed retry of a redirected request ran again

**Superseded in part:** [a request behind a redirect now gets 409 where this says 422](chain-advises-a-new-key.md).

**Found by** a model tester. An application charged and answered 307. The client never got that, and retried with a new timestamp in its body. It was charged twice.

**Cause.** The ledger took any different request with that key for the one that follows the redirect. A claim has one hash of target and body together, so it could not see which of them differed.

**Fix.** The claim need not see it. The worker that stores a 307 or 308 resolves its `Location`, with libcurl, and keeps with the answer what a follower must have (proxy/keys/redirect.cpp).
That is the path and query, compared without escapes. The host counts only where nothing else differs, since a proxy in front may rewrite it. A request that does not match may still belong further down
the chain, so it walks on, but can only be replayed there. If it wins a claim on the way, because that step has just been freed, it gives it back.

Two refusals went with it:

- **A redirect to the same URL that sets a cookie** was replayed in a loop, or got 409. The new cookie shows that the client has seen the redirect, so that request now follows it.
- **A new token behind a router's redirect from `/pay` to `/pay/`** got 409. Such a `Location` tells a client nothing that it has not sent, so any credential is now given it, without the rest of the answer.

**Weighed and dropped.** Letting those two kinds of redirect free the key. A handler that charges and redirects to its own page would charge every retry. And once `/pay/` held the key itself, a client that
began again at `/pay` would get 422, which tells it to take a new key. Marking the `Location` with a parameter would tell followers from retries everywhere, but changes answers and breaks signed URLs.

**Left.** The same URL without a cookie, and a new token behind any other redirect: see [what the ledger cannot know](../../decisions/ledger/what-the-ledger-cannot-know.md).

**Cost.** A stored redirect has one more field, which 0.2.0 ignores. A client that returns by way of another server, or goes on after a 307 with no `Location`, gets 422.
The tests' application sent no `Location`, and now does.

**Tests.** In tests/faults/test_repeats.py: `changed_retry` (two), `only_sets_a_cookie`, `added_a_slash`. `Redirects.*` has the spellings.
