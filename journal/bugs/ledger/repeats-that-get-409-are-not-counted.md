# A lost request was repeated more than eight times

**Found by** a model tester. With `repeat_lost` and an application that answered 409, it arrived 31 times.

**Cause.** Such a repeat was released, and only attempts that hold the key count.

**Fix.** It is freed instead, which holds no key but counts.

**Wrong guess.** It was first left lost. A model tester showed that it then hid the 402 with which the first attempt ended.

**Cost.** A client that retries eight times while the first attempt is still running uses up its repeats.

**Test.** `Ledger.ALostRequestIsRepeatedEightTimesAtMost`.
