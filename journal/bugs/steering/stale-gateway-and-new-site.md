# A gateway that had missed a new site hung the connections that moved there

**Found by** a model tester. The gateway was down while the site was added, and returned with its old profile. When the old site died, 25 of 60 connections hung.

**Cause.** The gateway refuses the unknown site, which so lacks its flows. The leader compared only [what sites' files lack](../flows/stale-site-hangs-moved-connections.md).

**Fix.** A site reports the gateways that its run has never met. If one of them tells the leader that its config lacks the site, it counts as unknown to that site, and the existing
rules apply: the site does not begin to announce, new clients avoid the gateway, `status` names both, and drains that would rely on the site are refused.
"Never met" and not "out of reach", or each partition would steer all clients to a few gateways.

**A wrong first version** did not ask the gateway. A model that read the change saw that a broken path then looked the same: a site that started meanwhile stayed withdrawn,
whatever the load on the others, and one that restarted steered every site's clients away from that gateway.
That took more than one broken link, since the leader itself relays: two first tests passed without the fix.
A gateway of 0.5.0 does not answer, and is trusted.

**Still open.** Connections that the gateway takes in its first seconds, or as the only one with room, still hang if they move.

**Tests.** `test_new_clients_avoid_a_gateway_that_does_not_know_an_announcing_site`, and `test_a_broken_path_to_a_gateway_is_not_taken_for_a_missed_reload`.
