# A lone gateway on a snapshot of its disk runs keys twice (open)

**Found by** a model tester. The state directory was copied while the gateway ran, and put back after 50 more payments. All 50 ran again, with no warning.

**Cause.** A lost or old disk is told by the runs that it lacks. A copy made since the last start lacks none, and nobody else knows how far the log had got.

**Possible fix.** Report the log's end to the controllers, and compare it with where the next run begins. That still misses the keys since the last report.

**Test.** `test_a_lone_gateway_on_a_snapshot_of_its_disk_runs_no_key_twice`, in `tests/faults/test_ledger_store.py`, is expected to fail.
