# Every gRPC error was taken for a success

**Found by** four model testers, in five ways.

- `UNAUTHENTICATED` behind initial metadata used up the key, so the payment could never run.
- With `repeat_lost`, a repeat's `ABORTED` or `UNAVAILABLE` became a charged payment's response for good.
- `ledger resolve` refused to free a stored error.
- A large upload that the server rejected became a lost outcome.
- A server that failed at once got 534 of 800 calls, where its share was 200.

**Cause.** Each place read the HTTP status, which is 200. Only the rule for declining read `grpc-status`, and only in the head.

**Fix.** [One outcome](../../decisions/proxy/one-outcome.md) serves them all. The service's counters use it too, and count a cut response as failed.

**Cost.** A stored gRPC error is replayed only on a majority's word, like any other error. A source's rejected calls now count against it as its 4xx do.

**Tests.** `test_grpc_outcomes.py` and `Outcomes.*`.
