# A connection outlived its authority

**Found by** a model tester. New clients of an expired authority were refused, and open ones served until the next reload.

**Cause.** A connection's life was that of the certificates that its client had sent, and the authority's is not among them.

**Fix.** It is that of the verified chain.

**Cost.** A resumed session is verified twice.

**Test.** `its_authority_expires` in tests/faults/test_open_connections.py.
