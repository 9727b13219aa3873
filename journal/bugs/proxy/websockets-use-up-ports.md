# WebSockets that came and went used up the gateway's ports

**Found by** a model tester. 30,000 clients opened a WebSocket and dropped it. Payments then got 503 `no_application`, and new connections were refused for 27 s.

**Cause.** The gateway closes first, and nothing counts these ports in `TIME_WAIT`.

**Fix.** It is not fixed yet.

**Test.** `test_websockets_that_come_and_go_leave_ports_for_payments` in `tests/faults/test_gateway_resources.py` is expected to fail. It narrows the range of ports.
