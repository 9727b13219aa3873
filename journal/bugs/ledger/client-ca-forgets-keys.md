# Adding or removing `client_ca` forgot every key

**Found by** a model tester. After `init` and a reload, 10 of 10 and 100 of 100 retries ran again.

**Cause.** The certificate's subject is part of the account, and was no part of the scope that `init` compared.

**Fix.** It is now, with `former_client_ca`. When `client_ca` goes, that line keeps asking for certificates.

**Cost.** When it comes, a retry of an earlier request gets 409 and not its answer, since the request now has a certificate.

**Test.** `test_a_retry_is_known_after_client_ca_comes_or_goes`.
