# A draining gateway would not vote, even to make a majority

**Found by** a model tester. With one of three origins draining, losing another refused every key, though two were running.

**Cause.** A gateway that is about to stop is unwilling, as a full one is.

**Fix.** It says which it is, and one that is only stopping is seated when the willing ones are no majority.

A second tester showed that this is not enough where the controllers have a seat: if they are what is lost, nobody seats it again.
There it keeps its vote unless a sibling can take it.
At first it kept the vote to the end. Its exit then counted as a death, and restarting the controller straight afterwards left every range waiting for it. So it resigns when its drain ends, 2 s before it exits.

**Tests.** `Placement.ADrainingGatewayVotesAgainIfAnotherOriginIsLost`, and `test_keys_are_taken_when_the_controller_dies_while_one_of_two_gateways_drains` and the test after it in `tests/faults/test_ledger_store.py`.
