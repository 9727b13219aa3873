# A renamed certificate's retry runs again if either attempt takes a detour

**Open.** Found by a model tester. A client pays under a plain key, and retries under a certificate with a new name and the same key pair. It should get 409. If the payment or the retry takes a detour, the payment runs twice.

**Cause.** `Guest::run` gives its sender a certificate without `der`. `KeyPolicy::describe` then finds no public key, and the footprint holds the certificate's name in its place. The opening's `certificate_chain` already carries that certificate.

**Test.** `key_pair_is_known_on_a_detour` is expected to fail, except where neither attempt takes a detour.
