# Clients that do not trust the certificate are reported as a bot attack

**Found by** a model tester. One merchant that lacked the certificate's authority tried 7 payments a second. Status said `Bot attack (idle connections)` ahead of the failed handshakes. Nobody was banned.

**Cause.** A failed handshake counts as an unused connection. `attacks::Meter` discounts those only if the gateway itself sees a flaw in a certificate.

**Fix.** It is not fixed yet.

**Test.** `test_a_merchant_that_rejects_the_certificate_is_no_attack` in `tests/faults/test_status_mistakes.py` is expected to fail.
