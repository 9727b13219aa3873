# A restart skipped its check of the profile while the gateway lacked anything

**Found by** a model tester. Another service's server was down, and the new profile dropped a `former_` line too soon. `seawall restart` went ahead, and the gateway then refused every payment.

**Cause.** The check was skipped for any unmet need, in case the new profile was the cure.

**Fix.** Only a new `ledger.key` skips it. The ledger's own check already passes any profile at a gateway that refuses keyed requests.

**Test.** `test_a_restart_refuses_a_bad_profile_although_another_services_server_is_down` in `tests/faults/test_restart_gaps.py`.
