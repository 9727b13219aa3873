# An authority without its root was not trusted

**Found by** a model tester. With only the issuing authority in `client_ca` or `tls_ca`, every handshake failed. Adding the root admitted all its other authorities.

**Cause.** OpenSSL wants a chain to end at a root, unless it is told otherwise.

**Fix.** It is, if the file has an authority whose issuer is missing. Other files are verified up to their roots as before, so that a root's revocations and expiry still count.

**Test.** `without_its_root` in tests/faults/test_http_edges.py.
