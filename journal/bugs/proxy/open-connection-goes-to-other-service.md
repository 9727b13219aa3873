# Open connections followed their name to another service

**Found by** a model tester. `api` became `api-v1`, and a new service took the name on another port. 10 of 10 payments on an open connection ran at the new service's application.

**Cause.** Connections, sockets on their way to a worker, and detours all found their service by name alone.

**Fix.** All three now need the address and port to match as well. A detour's opening carries them in a new field; one from an older gateway lacks it and goes by name.

**Test.** tests/faults/test_open_connections.py: `does_not_follow_its_name`.
