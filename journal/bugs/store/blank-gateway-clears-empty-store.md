# A gateway with an empty disk cleared an empty store

A model tester found it. The power failed, and the controller lost its disk along with one of two gateways, as it would if they shared a machine. If the other gateway
started last, the site announced with no rules, and `rules backup` replaced the good file by an empty one.

Any half of the gateways counted as enough to check the store, even those that had nothing to compare. Now half are enough only if they have rules. Otherwise it takes most.
Counting only those with rules would keep a new mesh from ever starting. The cost: a new mesh with two gateways waits for both, or for `rules resume`.

Test: `test_one_of_two_gateways_with_an_empty_disk_does_not_clear_an_empty_store`.
