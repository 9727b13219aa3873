# `show` and `resolve` ignored a former scope

**Found by** a model tester. After a rename, a paid key showed as unused, and `not-run` exited 0 while repeats still got 409. `show` without
`--account` also called a paid key unused.

**Cause.** They looked in the present scope alone, while claims use both.

**Fix.** Both scopes are looked up, and resolved together or not at all. The former account is derived from the present one where it can be, and is
asked for otherwise. "Unused" is not said without an account where keys have one.

**Cost.** None.

**Test.** `test_the_commands_cover_a_former_scope`.
