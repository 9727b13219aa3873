# Waiting IPv6 clients hung when their site died and the nearest had only IPv4

**Found by** a model tester. Their payments had run, and they got neither a response nor a reset in 75 s.

**Cause.** A site reported a dead end only if it had no way out at all.

**Fix.** Each site tells the gateways which families it can send out, by link (`flows::Exit`), and they choose stand-ins by family. They also prefer one that has the same prefixes as they do, since a site sends from no other.

**Wrong guess.** The first version listed ports too. But a site sends replies for any flow in the directory, even of a service that its profile lacks: a test of that passed on 0.4.0.

**Considered.** Adding the family to the `dead_end` frame. A gateway of 0.4.0 would read that as both families.

**Cost.** One small datagram twice a second from each site to each shard. While every site serves everything, a reply needs no more work. A site or gateway of 0.4.0 behaves as before.

**Tests.** tests/faults/test_served_families.py: both `outlive_their_site`.
