# Blocks of `client_ca` under other labels were skipped in silence

**Found by** a model tester. A revocation list under `BEGIN CRL` was ignored, so a revoked client was served. An authority under `BEGIN TRUSTED CERTIFICATE` was ignored, so its clients were locked out.

**Cause.** The check for stray blocks accepted any label, and OpenSSL's readers skip those that they do not know.

**Fix.** A certificate file is refused, with the line's number, unless each block is one that is read, or a key, parameters, a request or a response.

**Cost.** A file with such a block, which 0.2.0 took, must be converted before the upgrade.

**Test.** With the other stray blocks in tests/proxy/certificates_test.cpp.
