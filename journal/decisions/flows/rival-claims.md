# Two claims to the same ports

Gateways share no order, so a site cannot tell which of two claims is the later. The nearest cookie is right only until the connection has run past the other.

| Option | Why, or why not |
| --- | --- |
| End the old flow when its gateway disowns a handshake | A late copy of an old handshake, or one forgery in 2 million, would end a healthy connection |
| End it when another gateway publishes the ports | A publication that a partition delayed would end the newer one |
| **Send to both, and ask the client** | Chosen. It needs no order and no new message |

A site gives a segment to every claimant that is not gone, and each gateway's tracker drops what is not its own. A gateway that learns of a rival, from the directory or [from a site](../../bugs/flows/forged-segments-end-a-connection.md), probes its client, and ends
the flow if for 4.1 s or more that is heard only on another connection. Otherwise a stale claim would keep the new connection from being reset when its gateway dies.

**Cost.** Each packet of such a connection crosses the backhaul twice for those seconds. A claim whose client says nothing at all stays, since [silence is no proof](../../bugs/flows/late-rival-resets-silent-client.md).
