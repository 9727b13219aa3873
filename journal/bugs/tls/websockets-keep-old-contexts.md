# Each open WebSocket kept the TLS set-up of its reload in memory

**Found by** a model tester. With 30,000 revocations in `client_ca`, 24 reloads and one WebSocket after each, a shard grew from 31 MB to 248 MB.

**Cause.** A request holds its `Service`, with its TLS contexts, until it ends.

**Fix.** A reload drops the TLS context of each old version that no connection uses.

**Test.** `test_websockets_do_not_keep_the_memory_of_each_reload` in `tests/faults/test_gateway_resources.py`.
