# `init` handed out a malformed `ledger.key`

**Found by** a model tester, by reading. A key that was cut short when it was copied back went over the good one in every gateway's profile.

**Cause.** `init` checked only that the file was there.

**Fix.** It first loads the key as a gateway would.

**Test.** `test_init_hands_out_no_malformed_ledger_key`.
