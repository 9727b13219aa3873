# The manual's script freed an equal key of another service

**Found by** a model tester.

**Cause.** It matched records by account and key alone.

**Fix.** It takes a service's name. It also skips rows that the list marks as possibly another service's or account's.

**Cost.** None.

**Tests.** `test_the_manuals_script_frees_no_equal_key_of_another_service`.
