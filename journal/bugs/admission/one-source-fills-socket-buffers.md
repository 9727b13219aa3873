# One address could fill a gateway's host with unread answers

**Found by** the developers, by reading.

**How it showed.** One address began long downloads, read 1 MB of each, and stopped. 350 of them held 3.1 GB of TCP's memory on the test's machine, at 9 MB each and with no end. That stock is one for the whole
host. The worker grew to 490 MB too, and no room was left to hold or decode anybody else's answer.

**Cause.** Nothing counted the kernel's buffers. Held answers and decoders were counted, but not by source.

**Fix.** Four times a second a worker asks the kernel what each socket holds that is in use or not yet empty, its applications' too. A source that holds more than is left of 512 MiB, and over 16 MiB, gets `gateway_busy`, and its sockets
stop growing. Nothing is reset, since an honest merchant's downloads look the same. Held answers and decoders count against their source, which may hold by choice only as much as it leaves to others. The same address now stops at 79 downloads, with
625 MB over all ends of its connections, and the worker at 220 MB.

**With shards.** A default gateway has eleven shards, and a source's connections fall on them by chance.

| Option | Result, by arithmetic |
| --- | --- |
| 512 MiB at each shard | One source can hold 2.8 GiB |
| Divide a worker's 512 MiB among the shards | Each has 46 MiB, so three slow downloads at one shard get an honest source refused. This was built first |
| Add up the shards' measurements in shared memory | The same bound as with one process. Chosen |

No shard sees all of a source's routes, so none knows which holds most. Each therefore publishes its own heaviest, and the sum stands in for it. With one shard this is the old rule exactly.

**Still open.** Streams that began together and whose decoders grow later can still take the decoders' room from others. To reserve each window at the head would withhold honest streams, which mostly stay small.
They have a unit test that is expected to fail. [Unfinished heads and segments behind a gap](../proxy/heads-and-gaps-hold-memory.md) are counted.

**Cost.** One system call for each such socket in each sweep. A connection that was narrowed stays so, and carries 128 KiB a round trip. One source alone now has 64 MiB of answers held, where it had 128.

**Tests.** tests/faults/test_held_by_clients.py: `cannot_fill_the_kernel`; tests/proxy/socket_memory_test.cpp and held_bytes_test.cpp.
