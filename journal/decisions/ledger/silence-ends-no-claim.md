# When a claim ends

**Problem.** A paused gateway sends its request when it wakes. If its claim has expired by then, the retry may have run.

| Option | Result |
| --- | --- |
| A deadline that the owner checks before it writes | It can be paused between the check and the write |
| Other gateways renew a silent owner's claims | A voting controller forgets them while those gateways are down |
| Voters keep claims, and gateways end them on proof | Chosen. If the ending fails, a key is only kept too long |

A voter writes a kept claim again before its records expire, and holds that expiry back until it has. A claim beside an outcome still expires, since it lost the vote or went to an application that knows its keys.

Every 5 s, a gateway looks for claims in its own voter whose owners have ended: a shard that exited, or a run that another followed on the same host. It marks them as lost, and their retention starts then. It cannot start earlier, since the owner may have woken and sent just before it ended. A reboot or a removal from mesh.toml proves nothing, as for `resolve not-run`. There `seawall ledger stopped` gives the operator's word, and status asks for it after one retention.

A voter that returns may hold claims whose outcomes have expired elsewhere. It drops them if the leader confirms an absence of over a retention. Otherwise a gateway asks the owner about any claim that is so old, and marks it as lost if it is settled.

A lost key's id no longer depends on whether it is claimed or lost, or the marking would void the operator's list.

**Cost.** After a power cut, the keys that were in flight get 409 until they are resolved, or for a retention after that command. The request path has no new work. Voters of 0.5.0 still expire claims, so the protection is whole only after the upgrade.

**Left.** The redirects before a silent claim, and the record of a service's former settings, still expire. A key that was resolved or repeated expires as usual. If it is then used again, and only then the first gateway returns, two outcomes compete.
