# A payment ran twice while a second default service was being added

**Found by** a model tester. The controller was down, and one gateway had reloaded. A payment ran at the new address, and again when it was retried at the old one through another gateway.

**Cause.** A use that is not on record may take keys for any host that a recorded use gets, since it claims in that scope too. But a default only reads another default's scope, and the other gateway did not know of the new one.

**Fix.** Until the record shows that a service gets a host, it claims that host's keys in the scopes of its neighbours on the port too. If a neighbour's keys go by certificates that it lacks, it refuses them for so long.

**Test.** `new_default` in `test_default_services.py`.
