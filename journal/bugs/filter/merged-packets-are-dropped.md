# A filter on a bridge or VLAN dropped parts of uploads

**Found by** the developers, [when they checked their assumptions](../../decisions/lab/assumptions.md). Uploads crawled, and the filter counted `oversized` frames.

**Cause.** There the filter runs as generic XDP, after GRO. Linux stops merging only on the device that has the program, and not on those beneath it. `seawall check` said so, but the default was wrong.

**Fix.** The site turns GRO off beneath each interface with a generic filter: when it attaches, and every 10 s, since a bridge can gain a port. That runs on the thread that may wait for the routing lock.
The finding of `check` is gone.

**Passed over.** Forwarding merged packets and cutting them up again. Up to 48 segments would have counted as one against every limit, and a rule on length would have missed them.

**Cost.** Other traffic on those devices loses GRO too, as the manual already asked, and it stays off when the site stops. Such a site runs `ip` and `ethtool` every 10 s.

**Tests.** `test_a_filter_on_a_bridge_drops_no_part_of_an_upload`, `test_gro_that_is_turned_on_again_beneath_a_bridge_is_turned_off`. They replace the test of that finding.
