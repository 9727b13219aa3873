# A monitor's probes count as failed TLS handshakes

**Found by** a model tester. With two connections a second that closed without a byte, and one request a second, status said "2 TLS handshakes a second fail". 0.4.0 says calm.

**Cause.** Such a connection counts as a failed handshake, and those are harm once they outnumber requests.

**Open.** No fix was tried. Counting only connections that sent something should do.

**Test.** `test_a_monitor_that_only_connects_leaves_a_quiet_mesh_calm`, expected to fail.
