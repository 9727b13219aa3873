# A chain of redirects that led back ran twice once its first answer had expired

**Found by** a model tester, with `answer_retention_s = 300` and 90 s between the two steps. A retry of `/pay` with another body ran again 313 s after the first.

**Cause.** Where a redirect came from is kept in its answer. Without that answer the retry passed for the follower of the second step, [which led back to `/pay`](redirects-that-lead-back.md). A damaged answer did the same.

**Fix.** Behind a step that cannot be read, any request may be that step's retry, and runs only if it shows a cookie that a later step has set. If only this doubt stops it, it gets 409 and not 422, since it may be the true follower. The 409 invites a retry if the answer may yet come from another voter.

**Not taken.** Copying each step's origin into the next one's answer. The worker that encodes an answer does not know the chain, and a step can lose its answer in any order.

**Cost.** A client that follows a second or later redirect only after the first answer is gone gets 409, and its payment does not run.

**Tests.** `start_of_its_chain_has_expired` in tests/faults/test_redirect_chains.py, and `first_answer_of_its_chain_is_gone` in test_ledger_store.py.
