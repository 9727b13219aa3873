# A key that was running at one service was refused at another

**Found by** a model tester. The services had different hosts and addresses, and the same port. A handler that called the second service with its own key got 409 `key_running` for as long as it waited.

**Cause.** A service reads the scope of every default on its port. A different request that is still running there counts as `running`, since it may yet redirect, and `may_pass` never passes that verdict.

**Fix.** A request passes attempts for other hosts in whatever state they are. A lost key stopped it in the same way.

**Test.** `running_at_one_service` and `lost_at_one_service` in `test_default_services.py`.
