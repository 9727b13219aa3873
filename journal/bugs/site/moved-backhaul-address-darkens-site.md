# A site stayed dark once its backhaul address was on another interface

**Found by** a model tester, before release, in the fix for [a leak](backhaul-down-leaks-gateway.md). The address was moved to a spare interface
and the old one set down. The site never came back, and a reload did not help.

**Cause.** The socket remembered the interface's name from its start, and dropped everything while that one was down.

**Fix.** While it drops, it looks for the address again five times a second, and prefers an interface that is up.

**Test.** `test_a_site_serves_again_once_its_address_is_on_a_spare_interface`.
