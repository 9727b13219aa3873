# A revocation list in DER, or behind a space, was skipped in silence

**Found by** a model tester, in 0.2.0's reader. `cat ca.pem ca.crl`, with the list as authorities publish it, passed `check` and `reload`, and the revoked client paid on.

**Cause.** OpenSSL skips all that does not begin a line with `-----BEGIN`, and we took that for a clean end.

**Fix.** A file of certificates is refused if it holds a null byte, or a `BEGIN` that OpenSSL would skip. A block that is commented out with `#` is still skipped.
Reading such blocks was rejected, since an upgrade would then trust an authority that had not been trusted.

**Test.** `Certificates.ABlockThatWouldBeSkippedIsAnError`.
