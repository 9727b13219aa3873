# A gateway that had been away vouched for a forced store

**Found by** a model tester. A site fell from version 11 to 3, and the next backup overwrote the only good copy.

**Cause.** Half of the gateways were enough to trust the store. But versions are acknowledged however many gateways are away.

**Fix.** A store that was just forced needs the rules of every gateway, or of most sites. [An old disk that is not forced](absent-gateway-vouches-for-an-old-disk.md) needed more.

**Cost.** After a forcing, with a gateway gone and the sites restarted, the operator must restore or resume.

**Test.** `test_a_forced_store_gives_no_backup_on_the_word_of_a_gateway_that_was_away` in `tests/faults/test_rule_holds.py`.
