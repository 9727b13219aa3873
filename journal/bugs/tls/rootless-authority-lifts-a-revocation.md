# One authority without its root lifted the revocation of another

**Found by** a model tester. A merchant below a revoked policy authority was served once a partner's issuing authority was added to `client_ca`.

**Cause.** That turned on partial chains for the whole store. Every chain then ended at its first listed authority, and nothing above was checked for revocation or expiry. `tls_ca` did the same.

**Fix.** Only an authority that is self-signed, or whose issuer is not in the file, ends a chain. The others are offered as intermediates.

**Test.** `test_clients_below_a_revoked_authority` in tests/faults/test_client_authorities.py.
