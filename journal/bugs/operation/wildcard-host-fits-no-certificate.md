# A wildcard host fits no certificate that lists its names

**Found by** a model tester. A service has `hosts = ["*.shop.example"]` and a certificate for `pay.shop.example`. Payments go through, but `status --wait` fails, saying that the certificate is for none of its hosts. It passed before [that check](calm-with-a-certificate-for-another-name.md) was added.

**Cause.** `CertificateFlaws` checks the certificate against the wildcard itself, and not against the names under it.

**Fix.** A certificate fits a wildcard if it has any name under it. A first fix exempted wildcards, and [missed wrong certificates](wrong-certificate-for-a-wildcard.md).

**Test.** `tests/faults/test_wildcard_hosts.py`.
