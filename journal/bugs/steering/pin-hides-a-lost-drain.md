# A pin hid a drain that the store had lost

**Found by** a model tester. A site was drained and went down, the store was forced from an older disk, and the operator pinned one of that site's links. The site returned undrained.
By reading, a command from a leader whose clock was far ahead also outranked later ones once the store was lost.

**Cause.** One [count and one time of day](old-disk-drains-every-site.md) stood for all of a site's commands. The pin made the counts equal.

**Fix.** The drain and each pin bear a stamp of their last command: the leader's term, and a count. For each, the later stamp wins. A new store takes a term above any that a gateway has
witnessed, so clocks decide only if the gateways have lost their disks too. Every command is stamped, also one that changes nothing in the store.

**Cost.** Orders and reports grow by about 15 bytes and the neighbour's name for each link that was ever pinned.

**Tests.** `test_a_drain_that_the_store_lost_outlives_a_pin_that_is_given_while_the_site_is_down` and `HelmTest.ANewStoresCommandOutranksALostOneForTheSameDrainOrPinOnly`. No test sets a clock ahead.
