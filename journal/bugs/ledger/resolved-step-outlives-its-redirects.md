# A payment behind a redirect runs again soon after it was resolved

**Fix.** `resolve` first stores a new copy of each redirect before the key. `resolve-all` finds those by the key's note, so it cannot if that is lost or its account has over 512 bytes.

**Test.** `test_resolved_chains.py`.
