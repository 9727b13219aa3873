# A PEM file that ended in a null byte was refused

**Found by** a model tester, before release. It had loaded until [skipped blocks](revocation-list-skipped.md) were refused.

**Cause.** Any null byte was taken for DER or UTF-16.

**Fix.** Those at the very end are allowed. DER has one before its signature, so it is still refused.

**Test.** `Certificates.ABlockThatWouldBeSkippedIsAnError`, whose DER now has a byte behind its null.
