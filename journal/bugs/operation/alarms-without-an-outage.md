# A critical alert after a moment's refusals, and "no room" for one greedy address

**Found by** a model tester, in the fix for [missed outages](alerts-miss-outages.md). With the manual's Prometheus config, a ledger that was away for 10 s
raised `SeawallKeyedRequestsRefused` nearly a minute after it was back. And `status` said "no room" while a gateway refused one address and served all others.

**Cause.** A rate over a minute stays above zero for the alert's whole `for`, and the controllers' copies are scraped at different times. The gateway
had one count for all refused handshakes, and both `status` and `SeawallOriginsRefusing` read it.

**Fix.** The window is 40 s. Handshakes that no worker can take have a counter of their own, `seawall_proxy_no_room_total`, and only they, or [refusals of several sources](full-gateway-raises-no-alert.md), mean "no room".

**Cost.** With full disks, the alert needs a refused key about every 30 s, and scrapes at most 20 s apart.

**Tests.** `alert_rules`, and `test_status_says_that_a_gateway_is_open_while_it_refuses_only_a_greedy_address`.
