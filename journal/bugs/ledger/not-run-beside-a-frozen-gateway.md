# A key could be freed while its gateway might still send it

**Found by** the manual, as a known limit. A frozen or cut-off gateway looks dead. After `not-run`, both it and the retry could send the payment. Only
a warning in the manual stood in the way.

**Cause.** Silence was taken for the end of a run.

**Fix.** `not-run` needs a later run of that gateway, or the operator's `--stopped`. A time limit at the owner was rejected: a process can freeze
between the check and the write.

**Cost.** The keys of a gateway that stays down need that flag.

**Test.** `test_a_key_is_not_freed_while_a_silent_gateway_may_send_it`.
