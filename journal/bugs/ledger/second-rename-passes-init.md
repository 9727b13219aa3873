# A second rename within the retention passed `init`

**Found by** a model tester. `api` became `paymnts` and then `payments`, each time with the last name as `former_name`. 10 of 10 retries ran again. A
gateway that missed the step with `former_name` did the same.

**Cause.** Any one scope in common with the last run was enough.

**Fix.** A change that is under way must keep its former scope, and the running mesh refuses to drop one too soon.

**Cost.** Old `former_` lines must be taken out before the next change.

**Test.** `ProvisionTest.AChangeThatWouldHideEarlierKeysIsRefusedWithItsRemedy`, `test_a_gateway_that_missed_the_step_with_former_name_runs_no_retry`.
