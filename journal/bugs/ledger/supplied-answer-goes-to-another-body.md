# An answer from `resolve` was replayed to another long request

**Found by** a model tester. A 400 KB batch was lost and resolved with an answer. A longer batch with the same key and the same first 256 KiB got that receipt, and never ran.

**Cause.** The digest of a long body's tail is stored with the application's answer. A supplied answer has none, which counted as a match.

**Fix.** Such an answer is withheld from a long request.

**Cost.** The true repeat gets 409 too, as it does after `resolve KEY done`.

**Test.** `test_a_supplied_answer_goes_to_no_other_long_request`.
