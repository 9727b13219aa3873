# Restoring `profiles` made a revoked certificate valid again

**Found by** a model tester. After the folder came back from an older backup, `init` and every reload succeeded, and a stolen certificate changed rules again.

**Cause.** A node took any `revoked.txt`, even one without serials that it was refusing.

**Fix.** Nodes [remember serials and tell each other](../../decisions/mesh/revocations-only-grow.md). A node also refuses a profile with its own revoked certificate.

**Tests.** `come_back_from_a_backup`, `refuses_a_revoked_user` and `revoked_certificate_back`.
