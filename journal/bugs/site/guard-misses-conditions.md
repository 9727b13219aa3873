# The guard for live clients missed rules with conditions

**Found by** a model tester. `drop 0.0.0.0/0 sport 0-49151` cut off half of the clients without `--force`.

**Cause.** Every client was taken to use one port, one TTL and three lengths.

**Fix.** Each is tried on a grid of 16 ports, 50 TTLs and 16 kinds of packet, before and after the change. One flag for each client would not do: after one forced rule on a TTL,
all would count as cut off already, and the guard would pass anything.

**Tests.** `BookTest.TheGuardKnowsWhatPortsTtlsAndLengthsClientsUse`, `test_a_rule_with_conditions_that_cuts_off_live_clients_needs_force`.

**Cost.** A broad rule on a TTL that clients might have needs `--force`, even if none has it. A narrow range of lengths can still fall between the grid's.
