# Clients that do not trust the certificate are reported as a bot attack

**Found by** a model tester. One merchant that lacked the certificate's authority tried 7 payments a second. Status said `Bot attack (idle connections)` ahead of the failed handshakes. Nobody was banned.

**Cause.** A failed handshake counts as an unused connection. `attacks::Meter` discounts those only if the gateway itself sees a flaw in a certificate.

**Fix.** Under 100 failed handshakes a second at a gateway are no attack. They hold no room, and status names them anyway when they outnumber the requests.

**Cost.** Bots that only fail handshakes, and so slowly, open no report.

**Test.** `test_a_merchant_that_rejects_the_certificate_is_no_attack` in `tests/faults/test_status_mistakes.py`.
