# A gateway whose payments application was dead counted as ready

**Found by** a model tester. With two services, every application of one died. `status --wait` passed and the dashboard said Calm, so a rolling upgrade would have gone on.

**Cause.** The gateway needed any healthy application, of any service.

**Fix.** It needs one for each service, and `status` names the service. `Node::add_needs` takes needs that change with the config.

**Cost.** `status --wait` now fails while any service is down at any origin.

**Test.** tests/faults/test_status.py: `a_gateway_is_not_ready_while_one_service_has_no_application`.
