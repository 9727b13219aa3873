# Replacing ledger.key unblocked every blocked credential

**Found by** a model tester. A stolen key got 200 afterwards, while its rule was still listed.

**Cause.** Account digests were keyed by a value derived from the ledger's secret.

**Fix.** `seawall init` writes that value once, to `account.key`, and keeps it. It takes it from a gateway's profile, in case the first `init` of this release is the one that brings a new secret.
A gateway without the file derives it as before, so stored rules match throughout an upgrade.

**Cost.** Whoever stole the old `ledger.key` can still test guesses at a credential against its digest.

**Tests.** `test_a_blocked_credential_stays_blocked_under_a_new_ledger_key` in tests/faults/test_rule_evasion.py, and `AccountKey.*`.
