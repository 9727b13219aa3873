# A restart that renamed a service reset its connections

**Found by** a model tester. `seawall restart` took up a profile with a new name and `former_name`. It reported success, and 10 of 10 connections were reset. A reload of that profile keeps them.

**Cause.** `handover::ShardEnd::resume` looks for a connection's service only by its present name.

**Fix.** It tries `former_name` next, as a reload does.

**Test.** `test_a_restart_that_renames_a_service_keeps_its_connections` in tests/faults/test_service_successors.py.
