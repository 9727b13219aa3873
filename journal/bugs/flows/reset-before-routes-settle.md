# Stalled connections were reset before routes could settle

**Found by** the developers. Of 40 connections that moved to a link which lost 99% of long packets for 23 s, 25 survived.

**Cause.** The [deadline](../../decisions/flows/survival-before-the-reset.md) was 20 s. A route change alone takes up to 30 s, and the planner needs some seconds before it, so the mesh reset
connections that it was about to rescue.

**Fix.** 60 s. That outlasts both, and the reset still comes before the gateway's own 75 s for a slow request and a payment SDK's 80 s. A stalled client that has stopped answering now counts against its link
only for its first 20 probes, as a doubted one did, or the longer wait would have made a healthy link look full for longer.

**Passed over.** No deadline at all: a request whose first segment is missing looks like an idle connection to the HTTP layer, which waits an hour. Stopping the clock only while a link is full:
the client's own network can pause too, and a link that loses only long packets answers every probe.

**Cost.** A client that gives up after 20 to 60 s on a hopeless path gets its own timeout in place of a reset. Such a connection holds its socket, and draws nudges, three times as long.

**Tests.** `test_connections_survive_a_move_to_a_link_that_loses_nearly_all_long_packets`, `Standstills.AreBorneForAsLongAsAPlanAndARouteChangeTake`.
