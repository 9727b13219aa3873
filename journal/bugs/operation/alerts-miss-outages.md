# No critical alert when every site is dead, disks are full, or a gateway has no sockets

**Found by** two model testers, with a real Prometheus and the shipped rules. Nothing was served for 100 to 160 s, and at most a warning fired.

**Cause.** The alerts read states that suggest health, and not what clients get. A dead site left both sides of the ratio of dark sites. A full
voter answers the look-ups by which the ledger is judged. Refusals for want of sockets were counted where no rule looked.

**Fix.** Dark sites are a share of the configured ones. The two alerts on refusals also read the counters of refusals, at sites and gateways.

**Cost.** At first, [two false alarms](alarms-without-an-outage.md).

**Tests.** The three `test_an_alert_fires_*` in `tests/faults/test_monitoring.py`.
