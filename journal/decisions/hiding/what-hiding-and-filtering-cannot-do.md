# What hiding and filtering cannot do

Partly superseded by [Hiding withholds what it cannot search](hiding-withholds-what-it-cannot-search.md).

These were looked at again in search of a fix.

| Limit | Why it stays |
| --- | --- |
| An address in an encrypted archive, an image or a format without a library here | Withholding all of them would damage clean downloads. [The usual archives](../../bugs/hiding/address-in-an-archive.md) are searched |
| A host's name | It holds no address. Only a look-up of every word in every answer could tell, which an outsider could steer |
| A bare number, hex or a list of octets | The same bytes are an id or an amount in an answer that must not change |
| Forged SYNs lock out a /24 | A forger who repeats his SYNs sends exactly what the client does. Answering all makes the mesh a reflector aimed at that network, and any limit drops both alike. `Limits.AClientConnectsThoughAFloodFromItsNetworkRepeatsItsSyns` is expected to fail, and `AFloodThatRepeatsItsSynsAtMostDoublesTheBound` is the other side |
| Two senders share a meter | The filter keeps no state for a stranger. The hash is keyed, so nobody can choose his neighbour |
| Forged floods keep new logins from an open host port | [They are bounded](../../bugs/filter/forged-flood-at-a-host-port.md). Before a handshake, an operator's SYN looks like a forged one. Closing the port by default would lock out whoever installs over SSH. Rules stay off this traffic so that a wrong one can be undone. `host_ports = []` closes it |
| sFlow is not authenticated | Version 5 has no means for it, and the neighbour's router is the sender. Only that router can drop packets that forge its address |
| A stolen site, controller or certificate | A site must know the gateways and carry clients' packets, and a controller is the auditor. An expiry would stop a whole mesh on a forgotten date. None is within an outsider's reach |
| Local users read status, and a watcher of the backhaul sees addresses and sizes | Both are inside the operator's own machines and links |
