# Two runs of `init` at once lost revocations that they reported

**Found by** a model tester. Of 600 replaced certificates, 3 to 9 could still change the rules.

**Cause.** Each run read and rewrote `revoked.txt`, and removed the record by which a later run could have revoked the certificate.

**Fix.** A run holds a lock on the folder, and a second one waits.

**Test.** `RunsAtOnceLoseNoRevocation`.
