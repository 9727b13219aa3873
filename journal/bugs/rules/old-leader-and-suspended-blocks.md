# A leader of 0.4.0 knows no suspended blocks

**Found by** a model tester, with one of three controllers upgraded. The new one stored a block inside a protected network, and then an old one led.

1. The protection ended under the old leader. The block was listed, but no site enforced it, even after all controllers were upgraded and the site had restarted.
2. A site that restarted under the old leader got the block, and dropped a protected address.

**Cause.** A version that ends a protection repeats the blocks that it wakes, and replay relied on that. 0.4.0 repeats none, and serves every rule that is stored.

**Fix.** The book keeps a set of the suspended blocks, and replay wakes them itself.

**Open.** Both errors last at a site until it restarts under a new leader, as it does later in the documented upgrade. To prevent them, no block could be suspended while an old controller may lead.

**Test.** tests/faults/test_suspended_blocks.py. It is expected to fail under the old leader, and must be right after the upgrade.
