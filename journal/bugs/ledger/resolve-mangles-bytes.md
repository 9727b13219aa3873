# `resolve` changed bytes that are not UTF-8

**Found by** a model tester. A Latin-1 receipt was replayed with U+FFFD, and a Latin-1 key was reported free and stayed lost.

**Cause.** Both travelled as JSON text.

**Fix.** They travel as base64.

**Cost.** None.

**Test.** `test_resolve_takes_effect_or_fails`.
