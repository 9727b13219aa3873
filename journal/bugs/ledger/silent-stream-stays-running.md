# A keyed call whose server lost power stayed "running" until its key expired

**Found by** a model tester. A gRPC server sent its initial metadata, charged, and lost power. Retries got `key_running`, `ledger lost` listed nothing, and `resolve` was refused. With a retention of 300 s, the retry at 305 s was charged again.

**Cause.** `Relay::advance` lets a live response be silent for `idle_timeout_s`, even if it has a key and its client has left. The gateway sends nothing meanwhile, so the rebooted host never resets the connection.

**Fix.** It is not fixed yet.

**Test.** `test_a_keyed_call_is_listed_as_lost_when_its_server_loses_power` in tests/faults/test_keyed_batches.py is expected to fail.
