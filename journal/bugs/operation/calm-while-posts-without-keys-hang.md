# Status is calm while every POST without a key hangs

**Found by** a model tester. Every payment on open connections hung in the application. Status named the unanswered requests if they had keys, and said `calm` if they had none.

**Cause.** `RequestAdmitter::Case` notes its service only when it claims a key, so `count_unanswered` counts other requests under an empty name.

**Fix.** Every request notes its service, which costs a copy of the name.

**Test.** `posts_that_hang`.
