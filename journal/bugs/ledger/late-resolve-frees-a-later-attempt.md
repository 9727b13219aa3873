# A `resolve` that was read late freed a later attempt

**Found by** a model tester. A frozen gateway ran the command when it woke, or the command sent it again through another controller. The merchant's retry had been charged and lost by then, and was freed.

**Cause.** The call named a key and no attempt.

**Fix.** The command first asks for a digest of the attempts that hold the key, and the gateway refuses if that has changed. A caller of the API may leave it out, as in 0.2.0.

**Cost.** One more call. A command that was applied and then sent again reports that the key has changed.

**Test.** `test_a_resolve_that_is_read_late_frees_no_later_attempt`.
