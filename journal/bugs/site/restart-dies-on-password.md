# A restart killed a site whose password file was unreadable

**Found by** a model tester. The old daemon made way, the new one exited, and so did every later start.

**Cause.** Only the successor read passwords, and one failure was fatal.

**Fix.** The understudy reads them, so the old daemon serves on. At a start only that session stays down, and `status` names it. An unreadable orders
file no longer stops a start either.

**Test.** `test_an_unreadable_password_costs_only_its_own_session`.
