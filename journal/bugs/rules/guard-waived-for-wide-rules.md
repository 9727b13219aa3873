# A wide rule cut off every connection without force

**Found by** a model tester. A /10 was accepted because the sixty connections in it came from three addresses.

**Cause.** The waiver for a few clients counted the addresses that were hit, and not those that were named.

**Fix.** It covers only hosts that the change names, by /32 or /64. A /24 around a quiet service's only client now needs `--force`.

**Tests.** `test_a_wide_rule_that_cuts_off_every_connection_needs_force` and `BookTest.TheGuardIsWaivedOnlyForAFewHostsThatTheChangeNames`.
