# One outcome for HTTP and gRPC

**Problem.** The ledger, the counters and the pool each read the status in a response's head. For gRPC that is always 200, and for a cut response it is whatever the head said.

**Decision.** `Call` follows each response with an `OutcomeReader`, and stored responses go through the same code. It gives the HTTP status that says the same as the call's own,
from the head, the trailers or gRPC-Web's last frame. The ledger's rules and formats are unchanged, and errors that earlier releases stored can be resolved too.

The usual table from gRPC to HTTP is not enough to free a key, so two rules stand beside it.

- A call declines only before its first message, and `declining_statuses` can name only four of its errors. Otherwise a 409 in that list would newly cover `ALREADY_EXISTS`.
- No other status frees the key of an upload of which a whole message has been sent. A short list of codes was considered. But a server that pays each record as it comes also rejects the hundredth with `INVALID_ARGUMENT`.

A failure that comes behind metadata and before any message is handed to the policy as a second head, so declining and withholding needed no second version.

**Not covered.** A Connect stream has its error in JSON, which is not read. Its unary calls use HTTP's statuses.
