# Answers from the ledger were not searched

**Found by** a model tester. An answer given to `ledger resolve` reached repeats with the application's address, and so did one stored before an
address was listed.

**Cause.** A replay ran no masker.

**Fix.** Head, body and trailers pass through the same maskers as a first answer. One that cannot be searched gets `key_answer_withheld`.

**Cost.** A coded replay is decoded each time, even for a client that accepts its coding.

**Test.** `Replays.AreSearchedForThePresentAddresses`.
