# A reload reset every client of a gateway with many TLS services or a long revocation list

**Found by** a model tester. With sixty services that trusted the system's authorities, a reload took 9.9 s, and the sites took the gateway for dead.

**Cause.** The supervisor built every TLS context three times, each with its own store, on the loop that answers the sites.

**Fix.** It reads and judges the files once, on a thread, also when it replaces its ticket keys. In every process, contexts share a store by the digest of their CA file, so an unchanged one is not parsed again in a shard. The system's store is read again when its files change.

**Limit.** A shard still parses a changed CA file on its loop, and its clients wait meanwhile.

**Tests.** tests/faults/test_harmless_mistakes.py: `a_reload_keeps_connections`.
