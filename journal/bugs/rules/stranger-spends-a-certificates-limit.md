# A stranger could use up the limit of a merchant's certificate

**Found by** a model tester. A client of an open service sent `Client-Cert-Subject: CN=shop` or `X-API-Key: CN=shop`. The holder of that certificate then got 429 at another service. The second worked in 0.4.0 too.

**Cause.** Rules on a header had begun to match what the gateway removes. And `per account` gave a subject and a header with the same text one allowance.

**Fix.** Rules on the certificate's headers see only the handshake. A header that spells a subject has an allowance of its own.

The digest in `limit N requests account DIGEST` does not say whether it names a certificate or a header. So the rule limits both, and the holder of the certificate has a separate meter.

**Cost.** An application that takes the same text from a certificate and from a header can get `N` of each. 0.4.0 uses the header's meter for both, so during an upgrade a certificate can get `N` at old gateways and `N` at new ones.

**Test.** tests/faults/test_forged_subjects.py.
