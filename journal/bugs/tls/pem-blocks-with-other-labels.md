# Blocks of `client_ca` under other labels were skipped in silence

**Found by** a model tester. A revocation list under `BEGIN CRL` was ignored, so a revoked client was served. An authority under `BEGIN TRUSTED CERTIFICATE` was ignored, so its clients were locked out.

**Cause.** The check for stray blocks accepted any label, and OpenSSL's readers skip those that they do not know.

**Fix.** A `TRUSTED CERTIFICATE` is read, with its trust settings, as OpenSSL does. At first it was refused too, and a second model tester showed that a gateway then failed to start on a chain that ended with such a root, which 0.2.0 had served.
A certificate file is refused, with the line's number, unless each block is one that is read, or a key, parameters, a request or a response.

Blocks labelled `CRL` or `PKCS7` were at first refused too, which stopped a gateway at the upgrade. `init` cannot notice that, since the files need exist only on gateways. Both are now read.

**Cost.** A file with any other block, which 0.2.0 took, must be converted before the upgrade.

**Tests.** `ABundleAndAListLabelledCrlAreReadAndCount`, `OneWithTrustSettingsIsReadAndTheyCount`, and with the other stray blocks, in tests/proxy/certificates_test.cpp.
