# A restart reset every WebSocket and passthrough link beyond the 14,952nd

**Found by** a model tester. With the packaged limit of 20,000 descriptors, a restart reported success and reset 3,048 of 18,000 links.

**Cause.** Every shard's sockets to applications must pass through the supervisor, so `ShardEnd` allows one and a half shards' worth in all.

**Fix.** Whenever half of its descriptors are taken, the supervisor moves those sockets to a small process, from which the new shards fetch them. Leaving them in flight in a socket pair would not do, since the kernel counts those against the same limit.

**Test.** `test_a_restart_keeps_more_websockets_than_one_process_has_descriptors_for` in `tests/faults/test_gateway_resources.py`. It lowers the limit on descriptors.
