# A site refused new services once 64 had come and gone

**Found by** a model tester. A mesh never had more than nine services, and eight moved to new ports seven times. The site refused the last reload, and went on announcing. Only a restart cleared it.

**Cause.** A removed endpoint keeps its place in the filter for the life of the process.

**Fix.** The site counts the flows of each endpoint. When places run out, a new endpoint takes that of a removed one without flows.

**Test.** `test_a_site_forgets_the_services_that_were_removed` in `tests/faults/test_restart_gaps.py`.
