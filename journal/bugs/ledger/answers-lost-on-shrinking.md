# Going down to one seat lost stored answers

**Found by** a model tester. After one of two gateways was retired, 82 to 223 of 500 repeats got 409 `key_answer_withheld`.

**Cause.** Only the first two voters to say yes stored an answer, and a member that stayed never copied any.

**Fix.** [Every member has every answer](../../decisions/ledger/every-voter-has-every-answer.md), and reads a leaving member's last answers before that is dropped.

**Test.** `Upkeep.TheLastSeatKeepsEveryAnswer`.
