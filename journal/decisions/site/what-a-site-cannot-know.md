# What a site cannot know

In each row a site sees the same in two histories that need opposite outcomes. The test of the second is expected to fail.

| It sees | It serves this | And so fails this | Tests |
| --- | --- | --- | --- |
| No controller and no majority of gateways, and a segment of an open connection | Nobody has blocked the client. The connection is among the 95% that must survive a site's failure | A rule has blocked it since. The promise on rules is for announcing sites, and this one has withdrawn, so survival wins | `that_is_not_blocked`, `newly_blocked_client` |
| A datagram from port 53 for an unconnected socket on all addresses and a high port | The socket has asked that server | It belongs to a listener, and the sender is a stranger. Only a record of what the host sent would tell, and XDP sees nothing leave. A firewall on the host does | `own_query`, `unbound_socket` |
| Nothing, after a power cut that took every record of the flows | There was no connection | A client waits for its answer. No node has its address | `only_waits` |
| Segments of unknown flows, more than the daemon can look at | They are forged, and answering all would reflect the flood | One is a real client's, whose flow was lost. A forger can repeat his segments as it does | `Strays.AreShownToTheDaemonOnly...`, `Strays.AreShownThoughAFlood...` |
| SYNs on one link, and no handshake that ends | They are forged. A withdrawal would let any flood move the routes | The transit drops the replies. Only a probe from outside would tell | Every SYN flood of the scenarios, `drops_replies` |
| A frame from a member of an exchange whose two route servers both have the prefixes | The member follows the first | It follows the second. The frame bears only the member's address. The sum for the port is right | `has_the_prefixes`, `that_they_follow` |

## Open, and not for that reason

**Some cards hide headers from the filter:** mlx5 at an MTU over 3,498, by a reading of its driver. `seawall check` gives the remedy. There is no such card here, so there is no test, and
the site does not change a driver's private flags untried.
