# An indirect revocation list was accepted and ignored

**Found by** a model tester. A merchant whom the authority's delegate had revoked was still served.

**Cause.** Only lists from the certificate's own issuer were asked.

**Fix.** Every list in the file is asked, and OpenSSL matches each entry's issuer. No list is refused for naming an unknown issuer, since clients may send that authority themselves.

**Test.** `test_an_indirect_revocation_list_is_enforced` in tests/faults/test_client_authorities.py.
