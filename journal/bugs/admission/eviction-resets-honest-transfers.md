# Eviction reset a small merchant's uploads and answers

**Found by** a model tester, before the change was released. With 96 of 100 sockets in use, a merchant with four connections lost three ten-second uploads, or the answers of three payments that had run.

**Cause.** The [fix for a hoarder](one-source-takes-all-sockets.md) gave every evicted connection 2 s. When nobody hoards, the heaviest source is an ordinary one.

**Fix.** An evicted connection gets 75 s. The gateway could fill in that time, so further ones hurry while 3.5% of the connections are leaving. At first every source with over 32
connections had to hurry too. That cut a larger merchant's uploads, and the limit of 3.5% stops a hoarder without it.

**Cost.** A crowded gateway can stay at 97.5% in place of 94%. Past that, slow transfers are still cut.

**Test.** tests/faults/test_held_by_clients.py: `a_small_pool_finishes`, `a_large_pool_finishes` and `many_small_sources`.
