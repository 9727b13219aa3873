# A client that had paid behind a redirect, and started again, was told to use a new key

**Found by** two model testers, with `curl -L`. Nothing ran twice, but a client that obeys that 422 pays again.

**Cause.** Where the redirect was not stored, its follower took the key itself, and the first request then looked like another. There were three ways to that.

| The redirect | Now |
| --- | --- |
| Came at the head of a long upload, and so counted as a rejection | It is stored, with a digest of as much of the body as had come |
| Was stored before a change of account or name, and followed after it | What the former scope knows outranks the present one's `mismatch` |
| Is listed in `declining_statuses` | **Open.** The manual no longer recommends that without saying so |

The same happens wherever a declined request differs from the one that then runs, as with curl's digest authentication, whose first try has no body.

The last wants the first request to run again while its follower has not, and to be replayed once it has. Those are two keys, and the ledger cannot claim two at once: a retry that frees the first can cross a follower that takes the second.
No fix was tried in code.

**Tests.** In tests/faults/test_redirect_chains.py: `at_its_head`, `after_a_change_of_account`, and `listed_as_declining`, which is expected to fail.
