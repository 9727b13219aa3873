# Eviction reset a small merchant's uploads and answers

**Found by** a model tester, before the change was released. With 96 of 100 sockets in use, a merchant with four connections lost three ten-second uploads, or the answers of three payments that had run.

**Cause.** The [fix for a hoarder](bug-one-source-takes-all-sockets.md) gave every evicted connection 2 s. When nobody hoards, the heaviest source is an ordinary one.

**Fix.** Only a source with over 32 connections has to hurry, and others get 75 s. Many small sources could fill the gateway in that time, so all hurry while 3.5% of the connections are leaving.

**Cost.** A crowded gateway can stay at 97.5% in place of 94%. A merchant with a larger pool still loses the slow transfers on its evicted connections.

**Test.** tests/faults/test_held_by_clients.py: `a_small_pool_finishes` and `many_small_sources`.
