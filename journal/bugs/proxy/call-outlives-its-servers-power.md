# A keyed gRPC call stays running after its server has lost power

**Found by** a model tester. A server sent a keyed call's metadata, lost power and came back. Three minutes later retries still got `key_running`, although the first client had left too. `ledger lost` did not list the key, and `ledger resolve` refused it as still running. By the code that lasts for `idle_timeout_s`, an hour, which is also the default retention. If only the process died, the key was listed as lost.

**Cause.** `Relay::advance` waits `idle_timeout_s` for more of any gRPC response or event stream. Nothing probes the server's connection meanwhile, so the gateway never draws the reset that the host would send. By the code, WebSockets and passthrough connections lack such probes too.

**Fix.** It is not fixed yet.

**Test.** `test_a_keyed_call_is_listed_as_lost_once_its_server_has_lost_power` in `tests/faults/test_vanished_servers.py`.
