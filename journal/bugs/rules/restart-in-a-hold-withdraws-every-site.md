# A gateway's restart during a hold withdrew every site

**Found by** a model tester. The command succeeded, and 40 of 40 payments were refused.

**Cause.** A new run vouches for leases only once a leader has vouched for it, which a leader on hold never does.

**Fix.** The gateway refuses to restart while its leader is in doubt, or none has vouched for 10 s.

**Cost.** No restart in place during a hold or without controllers.

**Test.** `test_a_gateway_refuses_to_restart_until_a_hold_ends` in `tests/faults/test_rule_holds.py`.
