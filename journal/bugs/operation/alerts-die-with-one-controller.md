# One controller's death blinds every alert, and fires a false one

**Found by** a model tester. The manual scraped through one controller. With it and the application dead, only `SeawallNoLeader` fired, although another led.

**Cause.** One path to all metrics, and a rule that took no data for no leader.

**Fix.** The manual scrapes through every controller, and the rules and Grafana's queries fold the copies with `max without (via)`, which changes nothing
for a single path. No data at all is its own alert, `SeawallUnwatched`. The manual's job also sets its interval: at Prometheus's default of a
minute, a rate over a minute is empty.

**Not tried.** Giving the copies equal labels would spare the folding, but a failed scrape would mark the live copies stale.

**Cost.** Prometheus stores each series once for each controller.

**Tests.** `test_alerts_outlive_the_first_controller`, and `alert_rules`. Its case of no data expected `SeawallNoLeader`; it now expects the new alert,
which is as severe, and a further case holds the old one.
