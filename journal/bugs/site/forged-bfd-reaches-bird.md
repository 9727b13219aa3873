# Forged BFD packets reached BIRD

**Found by** a model that tried what operators of other scrubbers have reported.

**How it showed.** 60,000 packets a second with the neighbour's address and a TTL of 50 made BIRD log 598,000 lines in 10 s. With a slow log, the site lost its route.

**Cause.** The filter trusts a neighbour by its address, and BIRD logs each bad packet.

**Fix.** The site's nftables table drops packets to port 3784 whose TTL is not 255. The filter could do that too, but would miss a packet in fragments, and is near the verifier's limit. A meter would not do, since forged packets would use up the real ones' share. With `strict bind`, the multihop port is open only if a session needs it.

**Test.** `test_bfd_packets_that_have_passed_a_router_do_not_reach_bird`.

**Still open.** Multihop BFD has no TTL to check.
