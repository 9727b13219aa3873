# A gateway could not start behind a cloud's public address

**Found by** a model that tried what operators of other scrubbers have reported.

**How it showed.** It exited with "cannot bind a UDP socket".

**Cause.** `address` was both dialled by others and bound.

**Fix.** A gateway or controller whose host lacks its address listens on all addresses, and warns. That error had also stopped a profile that was started on the wrong host. So a node now ignores a hello from a new run at another address while the old run is reachable.

**Test.** `test_a_gateway_runs_behind_a_nat_that_holds_its_address` and `TransportTest.AProfileThatIsStartedOnASecondHostDoesNotTakeTheNodesSession`.

**Cost.** A gateway or controller that speaks from another address than its own reconnects up to a second later after a restart.
