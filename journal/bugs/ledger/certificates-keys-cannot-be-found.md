# A retry ran again without the names of its first certificate

**Found by** a model developer (`skips_former_client_ca`) and a model tester (`wholly_renamed`).

**Cause.** The key is hashed with the certificate's names, and the retry has other names or none.

**Fix.** After its claim has won, a request with a certificate stores a footprint at a quorum, under a hash of its key and content. It counts for the same host alone. The footprint is renewed and freed with the claim.
A service that cannot read a certificate's scope seeks the footprint. Another certificate is refused by it if it has the same public key, or if the key has the form of a random UUID.
A footprint is a finished attempt and not a claim, so it never shows as a second lost outcome.

**No fix is possible** for a plain key under a certificate with new names and a new key pair. `any_kind_of_name_stands_for` sends the same bytes from the same address for two merchants, who must both be served.
Even the dates agree, since each second certificate is issued after the first payment. Only the authority knows whether two certificates are one client's. `wholly_renamed` stays expected to fail.

**Cost.** A second round trip and two more records for each keyed request with a certificate. Keys of 0.4.0 have no footprint, nor have those beyond about 16 equal requests.

**Tests.** `skips_former_client_ca`, `random_key_is_known`, `same_key_pair`, `many_certificates_may_send`, `Footprints.*`.
