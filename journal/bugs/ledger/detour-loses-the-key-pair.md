# A renamed certificate's retry runs again if either attempt takes a detour

**Found by** a model tester. A client pays under a plain key, and retries under a certificate with a new name and the same key pair. It should get 409. If the payment or the retry takes a detour, the payment runs twice.

**Cause.** `Guest::run` gives its sender a certificate without `der`. `KeyPolicy::describe` then finds no public key, and the footprint holds the certificate's name in its place. The opening's `certificate_chain` already carries that certificate.

**Fix.** The host takes the certificate from that chain, which 0.4.0 sends too.

**Cost.** One more parse of the chain for each detour with a certificate. Not timed.

**Test.** `key_pair_is_known_on_a_detour`.
