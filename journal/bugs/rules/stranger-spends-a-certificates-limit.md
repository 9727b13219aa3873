# A stranger could use up the limit of a merchant's certificate

**Found by** a model tester. A client of an open service sent `Client-Cert-Subject: CN=shop` or `X-API-Key: CN=shop`. The holder of that certificate then got 429 at another service. The second worked in 0.4.0 too.

**Cause.** Rules on a header had begun to match what the gateway removes. And `per account` gave a subject and a header with the same text one allowance.

**Fix.** Rules on the certificate's headers see only the handshake. A header that spells a subject has an allowance of its own.

**Open.** `limit N requests account DIGEST` for a subject is still spent by such a header. The digest does not say which it names, and an operator may have meant the header. A rule on `header Client-Cert-Subject` is safe.

**Test.** tests/faults/test_forged_subjects.py. Its case `account` is expected to fail.
