# A certificate for another domain is accepted for a wildcard host

**Found by** a model tester. A service had `hosts = ["*.shop.example"]` and a certificate for `pay.shop.example`. A reload replaced that with one for another domain. Clients failed, and `status --wait` said calm.

**Cause.** A reload refuses only a new flaw, and both certificates were "not for `*.shop.example`". Status [did not judge services with a wildcard](wildcard-host-fits-no-certificate.md).

**Fix.** To have no name under a wildcard is a flaw of its own. A reload refuses it, and status reports a certificate that fits no other host either.

**Test.** `tests/faults/test_wrong_certificates_for_wildcards.py`.
