# A client that paid behind a redirect between moved hosts got 422

**Found by** a model tester. A 307 from one host to another was stored, and both moved to a new service. The client followed it and paid. Once the old service's keys had expired, it started over and was advised a new key.

**Cause.** The new scope held the follower as a first step, with a 200. Only the old scope showed that it was part of a chain.

**Fix.** A stored response now says whether its request followed a redirect in any scope. A different request then gets 409 `key_answer_withheld`.
The bit is in the response because a 422 needs a readable response anyway. A record beside the key would go to other voters and could be lost alone, and a binding has no bit that 0.5.0 ignores.

**Cost.** Two bytes in such responses, and one more parse of the stored response for a 422.

**Left.** A response that an operator supplies lacks the bit. So does that of a follower which came after its redirect had expired.

**Tests.** `from_before_a_move[two_hosts]`, `AFollowersAnswerSaysSo` and `Chains.*`.
