# A worker that waited for its log's reader was killed

**Found by** a model tester, before the change was released. The access log was a pipe, whose reader paused for 8 s. All of the worker's connections were reset.

**Cause.** [A silent worker](frozen-worker.md) that slept in a system call counted as stopped, and had 3 s.

**Fix.** Only one that a signal or a debugger has stopped has 3 s. Any other has 15 s.

**Cost.** The clients of a deadlocked worker wait 15 s for their reset.

**Test.** tests/proxy/crew_test.cpp: `SilentButNotStopped`. A worker [no longer waits for its log](access-log-stops-a-gateway.md).
