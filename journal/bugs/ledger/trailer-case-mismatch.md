# A payment with a trailer got 422 when retried over the other HTTP version

**Found by** a model tester. A payment with `X-Checksum` ran over HTTP/1.1. Its retry over HTTP/2 got `key_mismatch`, which advises a new key.

**Cause.** The digest of the trailers includes the case of their names, and HTTP/2 has only lower case.

**Fix.** Names are hashed in lower case. A retry also offers the digest of the names as it sent them, which is what 0.4.0 stored.

**Cost.** During the upgrade, a gateway of 0.4.0 gives 422 to the retry of such a request that a new gateway has stored.

**Test.** `test_a_payment_with_a_trailer_is_replayed_over_the_other_version` in `tests/faults/test_http2_trailers.py`.
