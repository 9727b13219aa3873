# A payment behind a redirect runs again soon after it was resolved

**Found by** a model tester. The key was resolved as done, and its retry ran 120 s later, with a retention of 300 s.

**Cause.** Only the redirects lead to the key, and `resolve` did not renew them.

**A first fix** stored a new copy of each redirect before the key. `resolve-all` found those by the key's note, so it missed them if that was lost or its account had over 512 bytes.

**Fix.** A follower also stores a record that names its chain's first step. That is a key like any other, so a full disk does not evict it. A refusal to resolve would not have helped, since the redirect expires all the same.

**Cost.** Two more records for each request that follows a redirect.

**Keys of 0.4.0** have no such record. A developer saw that by reading, and a test with that release charged twice. But 0.4.0 does store a copy of each redirect with its follower.
So if a note does not lead to its key, `resolve-all` asks the voters for those copies, from a minute before the loss onwards. It derives the next step from each, and so finds the chain.

**The search's cost.** Up to 3 s for each call that has such a key. It then stops, as it does at 100,000 redirects, so that a large ledger cannot hold up the resolving.

**Not covered.** For a key of 0.4.0 without a note, a copy beyond those bounds is missed. So is one that only voters on 0.4.0 have, or that a dying gateway never stored.

**Tests.** `test_resolved_chains.py`.
