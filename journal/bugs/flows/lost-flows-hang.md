# Clients whose flow no site knew hung

**Found by** the developers, in four forms: a power cut that took the log of flows, gateways that lost more than `filter.flows` connections quickly, a gateway that died
before it heard a handshake, and a site whose file lacked the only gateway with room.

**Cause.** A site drops what it does not know, as it must in an ACK flood. Each earlier fix kept one more copy of the flows, and some loss always outdid it.

**Fix.** The filter still drops such segments, but shows the daemon a bounded number of those with data. A real client repeats its segment, so the third copy over two seconds
draws a reset. A later segment of a first flight is not repeated, but lies whole segments behind a cookie, which the daemon can afford to search for.

A wrong reset would end a healthy connection that has just moved. So beacons now carry the position of their gateway's directory, and a site resets only if every gateway is gone
or has shown, since the first copy, that the site is up to date. Beacons of 0.2.0 show nothing, so this waits for the end of an upgrade.

**Passed over.** Resets from the filter itself would answer floods, and could not ask that question.

**Cost.** A look at the clock and a shared meter for each forged segment with data. A forger gets at most one bare reset for each segment that is shown. A flood of such segments
hides real ones, and a client that only waits for its answer sends none. Both [still hang](../../decisions/site/what-a-site-cannot-know.md).

**Tests.** `Orphaned.*`, `Strays.*`, and the fault tests `lost_the_log_of_flows`, `only_later_segments` and `only_gateway_with_room`.
