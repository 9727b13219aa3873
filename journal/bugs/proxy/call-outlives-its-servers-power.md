# A keyed gRPC call stays running after its server has lost power

**Found by** a model tester. A server sent a keyed call's metadata, lost power and came back. Three minutes later retries still got `key_running`, although the first client had left too. `ledger lost` did not list the key, and `ledger resolve` refused it as still running. By the code that lasts for `idle_timeout_s`, an hour, which is also the default retention. If only the process died, the key was listed as lost. A second model tester set a retention of 300 s, and the retry at 305 s was charged again.

**Cause.** `Relay::advance` waits `idle_timeout_s` for more of any gRPC response or event stream. Nothing probes the server's connection meanwhile, so the gateway never draws the reset that the host would send. By the code, WebSockets and passthrough connections lack such probes too.

**Fix.** A response that may pause for longer than `application_timeout_s` turns TCP keep-alive on at its first pause of a second. A host that has forgotten the connection resets it, and one that stays away is given up after `application_timeout_s`. The key is then lost and listed. Holding keyed responses to that timeout was rejected, since it would cancel a healthy batch between two reports. It costs four system calls for such a response. A frozen server's kernel answers the probes, so its call runs until `idle_timeout_s`, with [its key renewed](../ledger/running-key-expires.md).

**Test.** `test_a_keyed_call_is_listed_as_lost_once_its_server_has_lost_power` in `tests/faults/test_vanished_servers.py`.
