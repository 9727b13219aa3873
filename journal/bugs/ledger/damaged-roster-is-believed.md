# One bad bit in a node's cached roster reached the whole mesh

**Found by** a model tester, by reading. A raised version made every node take the file's content.

**Cause.** The file had no checksum.

**Fix.** It begins with a hash of the rest and of the mesh's authority, and is ignored if that is wrong. Peers send the roster anyway.

**Test.** `test_a_bad_bit_in_a_gateways_roster_is_not_believed`.
