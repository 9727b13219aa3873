# A drain was forgotten with the controllers' disks

**Found by** the developers, by reading. The new leader told a site under repair to announce.

**Cause.** Only the store knew that a withdrawal was a drain or a pin.

**Fix.** Orders carry the site's pins, and a count of the changes to its drain and pins. A site refuses orders with a lower count. The leader then takes the
site's drain and pins. That also covers a store that is [forced from an old disk](old-disk-drains-every-site.md).

**Cost.** The mode and the plan still need an import. [Stamps](pin-hides-a-lost-drain.md) have since replaced the count.

**Test.** `test_a_drained_site_stays_drained_when_the_controllers_disks_are_lost`, `test_a_site_that_was_down_when_the_controllers_disks_were_lost_keeps_its_pin`.
