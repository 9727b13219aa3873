# The packet filter: bugs

Most of these concern traffic for the site's own host, or interfaces that differ from the lab's.

- [A count rule found no cell in a nearly empty table](count-rule-without-a-cell.md)
- [The filter dropped the answers to the host's own queries](filter-drops-the-hosts-answers.md)
- [A routed flood could use up the allowance of neighbour discovery](flood-shuts-out-neighbour-discovery.md)
- [A forged flood at port 22 reached a site's kernel whole](forged-flood-at-a-host-port.md)
- [Forged segments used up a client's allowance](forged-segments-use-a-clients-allowance.md)
- [A new limit inherited an old one's debt](limit-inherits-a-debt.md)
- [A filter on a bridge or VLAN dropped parts of uploads](merged-packets-are-dropped.md)
- [A reload that named another existing interface made a black hole](reload-filters-wrong-interface.md)
- [A site refused new services once 64 had come and gone](removed-services-keep-their-places.md)
- [A forger could give his SYN another's hash](syn-hashes-collide.md)
- [Trusting one IPv6 address opened a site's host to its whole /64](trusted-address-opens-its-network.md)
