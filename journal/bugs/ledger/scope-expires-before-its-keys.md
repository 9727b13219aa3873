# A moved host's keys were dropped while they were running or recent

**Found by** a model tester. A retention after the move, the retry of a long batch ran beside it. So did that of a key that an operator had resolved after the move.

**Cause.** The record aged a use from when gateways last admitted a request under it. A key's retention starts anew when it is renewed, answered or resolved.

**A first fix** reported the use at each renewal and answer too. That missed `resolve`, and a report is lost if the gateway restarts or cannot reach a controller.

**Fix.** Whoever changes a key under an ended use also renews that use's mark, which is itself a key in the ledger. Gateways look the marks up, and the record keeps a use until none of them finds one.
So it needs no controller and survives restarts. An id does not tell its scope, so `resolve` marks every ended use that was active when the key last changed.

**Cost.** One more round trip or two for `resolve done` within a retention of an edit. Resolving a key from before an edit also keeps that edit's `former_` lines needed for another retention. A leader of 0.4.0 ignores marks.

**Tests.** `test_moves_beside_batches.py`.
