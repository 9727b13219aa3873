# An answer that left a 200 KB body unread was not stored

**Found by** a model tester. After a 200 the repeat got `key_outcome_lost`, and after a 402 it ran again. 0.2.0 replayed both.

**Cause.** The rule for [cut uploads](cut-upload-replayed-as-accepted.md) asked that the application's host had acknowledged every byte, even of a body that the gateway had whole.

**Fix.** For such a body, any acknowledged byte is enough. With none, the answer crossed the request, as a server's 408 on an idle connection does, and is still not stored.

**Test.** `test_an_answer_that_left_a_held_body_unread_is_replayed`.
