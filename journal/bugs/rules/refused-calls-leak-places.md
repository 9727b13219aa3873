# Refused calls kept their places

**Found by** a model tester. After 10,000 calls of `resume` with the body `null`, every call on rules got 429.

**Cause.** Only `InputError` freed an open call's entry. The JSON library's exception was answered further out.

**Fix.** Any exception frees it, and the router answers all of them. It costs nothing.

**Test.** `test_refused_calls_do_not_use_up_the_api`.
