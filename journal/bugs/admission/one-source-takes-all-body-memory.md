# One address shut out every body over 32 KiB

**Found by** a model tester. It held 2,300 unfinished bodies, and 40 of 40 other addresses got `gateway_busy`.

**Cause.** A worker's 256 MiB went to whoever came first.

**Fix.** Beyond them there is a reserve of 64 MiB. A source may use it only while it leaves four bytes free for each that it holds anywhere. A share of the same 256 MiB would not do: small bodies always fit, and enough of them fill it.

**Cost.** Up to 64 MiB more for each worker.

**Test.** tests/faults/test_held_by_clients.py: `cannot_take_all_memory_for_bodies`.
