# A payment behind a redirect runs again soon after it was resolved

**Found by** a model tester. The key was resolved as done, and its retry ran 120 s later, with a retention of 300 s.

**Cause.** Only the redirects lead to the key, and `resolve` did not renew them.

**A first fix** stored a new copy of each redirect before the key. `resolve-all` found those by the key's note, so it missed them if that was lost or its account had over 512 bytes.

**Fix.** A follower also stores a record that names its chain's first step. That is a key like any other, so a full disk does not evict it. A refusal to resolve would not have helped, since the redirect expires all the same.

**Cost.** Two more records for each request that follows a redirect. A key of 0.4.0 has no such record, and still depends on its note.

**Tests.** `test_resolved_chains.py`.
