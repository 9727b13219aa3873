# A pin hides a drain that the store has lost (open)

**Found by** a model tester. A site is drained and goes down, the store is forced from an older disk, and the operator pins one of that site's links. The site returns undrained.

**Cause.** The leader takes a site's word only if the site has heard [more commands](bug-old-disk-drains-every-site.md) than the store. The pin makes the counts equal.

**Not fixed.** The times of the last commands would show that equal counts have parted, but two pins would still hide the drain, and taking it back would undo an `undrain` that was given in the pin's place.
A cure needs a time for the drain and for each pin. Until then, repeat drains after a store has been forced.

**Test.** `test_a_drain_that_the_store_lost_outlives_a_pin_that_is_given_while_the_site_is_down`, expected to fail.
