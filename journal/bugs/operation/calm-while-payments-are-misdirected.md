# Status is calm while every payment gets 421

**Found by** a model tester. After an edit dropped a name from `hosts`, 322 of 322 payments got 421, and status said calm.

**Cause.** Those refusals are in no service's counts.

**Fix.** A misdirected request counts as refused if it has an idempotency key. Counting them all would let any scanner end the calm.

**Left.** A TLS client whose name no service has is turned away in its handshake, and status compares failed handshakes with the requests of all services.

**Test.** `test_status_is_not_calm_while_every_payment_is_misdirected`.
