# WebSockets that came and went used up the gateway's ports

**Found by** a model tester. 30,000 clients opened a WebSocket and dropped it. Payments then got 503 `no_application`, and new connections were refused for 27 s.

**Cause.** The gateway closes first, and nothing counts these ports in `TIME_WAIT`.

**Fix.** When no port is free, the gateway binds to one that is in `TIME_WAIT`. Linux allows that if TCP's timestamps tell the two connections apart.
This covers every connection to an application. Passthrough had the same bug, from about 470 connections a second to one server.

**Rejected.** To reset once a budget of ports is spent would cut passthrough clients that half-close and await a reply. To refuse then would let one address shut the others out.

**Cost.** A server without TCP timestamps gains nothing. While the gateway reuses them, other programs on its host get no ports from the top quarter of the range.

**Test.** `test_websockets_that_come_and_go_leave_ports_for_payments` in `tests/faults/test_gateway_resources.py`, and the test of passthrough in `tests/faults/test_ports.py`. Both narrow the range of ports.
