# A passthrough reset overtook acknowledged bytes

**Found by** a model tester. A server closed once its 300 KB were acknowledged. A slow client's heartbeat drew a reset, and the client read less than half.

**Cause.** After a reset, the other end had only 2 s to take what the gateway held.

**Fix.** The wait follows progress, and ends after 75 s without any, or `idle_timeout_s` if that is less. The tester suggested 2 s from the last progress. But a reader may pause, and its window opens only in large steps.

**Cost.** A reset connection whose other end reads nothing keeps its place for 75 s.

**Tests.** `Passthrough.AResetWaitsForAnEndThatPausesBeforeItReadsWhatWasAcknowledged`, and `test_a_slow_client_gets_all_that_its_server_saw_acknowledged` in `tests/faults/test_passthrough_bytes.py`.
