# Racing copies of a payment were told that the ledger was unavailable

**Found by** a model tester. With five to eight copies at once in a healthy mesh, up to 3% got 503 `ledger_unavailable` in place of 409 `key_running`. The payment ran once.

**Cause.** A copy asks the owner of a rival claim whether it still runs, and claimed again only once if it did not. In a race, several rivals yield in turn.

**Fix.** It claims again for each new rival that has yielded. After 3 s of that, it answers `key_running`.

**Cost.** Further rounds of votes for such a copy.

**Test.** `tests/faults/test_racing_duplicates.py`.
