# Open connections kept a renamed service's old name

**Found by** two model testers. After a rename by the manual, 10 of 10 payments on a pooled connection ran again when retried on a new one.

**Cause.** A connection pointed at its worker's entry for the service's name. The entry of a name that had gone was never updated, so its keys, applications and revocation lists stayed as they were.

**Fix.** Each setup hands every connection its service's successor, or none: see [open connections](../../decisions/proxy/open-connections-after-a-reload.md). A request also takes the version that holds once it has been read, not the one from its first byte.

**Test.** tests/faults/test_open_connections.py: `follows_its_service_through_a_rename`, `finished_after_a_reload`.
