# A head that was too long for Jetty got 503

**Found by** a model tester. A cookie of 9 KB got `no_application`, which invites retries that cannot succeed.

**Cause.** Jetty answers with a GOAWAY that excludes the stream. The gateway took that for a reload, and tried four times.

**Fix.** A request that is turned away, and whose head is over the limit in the server's settings, gets 431. The limit is not enforced beforehand, since servers may take more than they announce.

**Test.** `tests/faults/test_jetty.py`.
