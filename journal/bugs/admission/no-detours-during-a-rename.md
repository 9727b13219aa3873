# Detours were refused while gateways reloaded a rename in turn

**Found by** a model tester. One origin's server was down, and only its gateway had reloaded a service's new name. 10 of 10 payments got 503 `no_application`, although the other origin was healthy and idle.

**Cause.** Gateways know each other's services only by their present names, as in `Server::receive_guest`.

**Fix.** A gateway offers, seeks and closes a service under its `former_name` too, unless that could mean another service. A detour carries both names.

**Test.** `test_payments_take_detours_while_gateways_reload_a_rename_in_turn` in tests/faults/test_service_successors.py.
