# A failed reload left a black hole

**Found by** a model tester. With a misspelt interface the reload failed, yet BIRD had the new session, and announced on a link without a filter. A
gateway with an unreadable certificate took the rest of the new file too.

**Cause.** Each component applied the new config in turn, and any could refuse.

**Fix.** `Node::before_reload` runs checks against the new config before anything sees it. A site checks its interfaces, the filter's limits and its
passwords, and a gateway its services' files. An uplink that was known and has gone does not hold up a reload.

**Cost.** A revocation in a refused file waits until the file is mended. A gateway reads its certificates twice.

**Test.** `test_a_reload_with_a_misspelt_interface_changes_nothing`, `test_a_gateways_failed_reload_changes_nothing`.
