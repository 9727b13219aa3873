# Links that sites had reset kept their places

**Found by** a model tester. After a gateway was cut off for 130 s, or paused for 5 s with half-closed links, a service at `max_connections` refused everybody.

**Cause.** Probes end after two minutes, and a site that returned caused no new ones. A flow whose FIN had been acknowledged was never probed.

**Fix.** A site's flows are probed a second after it returns, and all others in turn. A half-closed flow is probed for as long as the proxy has it open.

**Tests.** The two whose names end in `give_their_places_back` in `tests/faults/test_passthrough_bytes.py`.
