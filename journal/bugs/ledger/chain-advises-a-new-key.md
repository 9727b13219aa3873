# A chain of redirects advised a new key after it had paid

**Found by** reading what five earlier fixes had left. Each had turned one more 422 into a 409, by recognising one more kind of follower.

**Cause.** A request that fitted no step got 422 unless something showed that it belonged to the chain. No list of followers is complete.

**Fix.** The burden of proof is reversed. A 422 needs a stored answer that can be read and is no redirect. Anything else gets 409 `key_answer_withheld`, whose advice is to look the payment up.
What may run has not changed. The judging is now in pure functions, in ledger/keys/chain.cpp.

| Got 422 | Why |
| --- | --- |
| A client that came back by way of another server | It had no stored `Location` |
| A POST that followed a 302 or 303, as with `curl -L -X POST` | Such a request was not expected to follow |
| The follower of a redirect that was too long to store, or had expired | Nothing showed a redirect |
| A chain across a change of `account_header` | One scope lacked a step. It [still cannot be followed](chain-crosses-a-change-of-account.md) |
| A client that started again behind a declining 301 or 302 | Only 307 and 308 left a [trace](restart-behind-a-redirect-gets-422.md) |
| The same, where the redirect's body was cut or its source could store no more | The trace was written with the answer. It is now claimed as the key is freed, and stored even without one |

**Not taken.** Never saying 422 would hide a client's reuse of its keys. Reading the declined attempt among the key's released ones would need no trace, but voters forget releases.

**Cost.** A key that is wrongly used again gets 409 and not 422, if its first answer was a redirect or is gone.

**Left.** The trace and the release go to the voters of two keys. If only the trace is lost, as its gateway dies or its range lacks a majority just then, a client that pays behind that declining redirect and starts again gets 422.
Holding the key until the trace is stored would give 409 to followers that come at once.

**Tests.** `redirected_after_a_charge`, `redirect_marked_as_not_run`, `advises_no_new_key`, and `Chains.*` in ledger_tests.
