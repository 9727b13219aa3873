# A stopped worker hung its clients, and `status` was content

**Found by** a model tester. Its connections got nothing for 100 s.

**Cause.** New connections were dealt round a silent worker, but nothing ended it, and detours were still dealt to it.

**Fix.** After 2 s of silence it gets nothing new and the gateway is not ready. After 3 s it is killed, if a signal has stopped it. Any other gets 15 s, as the main process does from systemd: killing it would turn a slow moment into lost answers. Silence is counted in the main process's ticks, so a pause of the whole host kills nobody.

**Cost.** A worker that is stopped for over 3 s loses its connections, and its requests in flight are in doubt.

**Test.** tests/faults/test_workers.py: `a_stopped_worker`, `a_pause_of_the_whole_gateway`.
