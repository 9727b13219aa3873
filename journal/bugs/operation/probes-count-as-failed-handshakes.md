# A monitor's probes count as failed TLS handshakes

**Found by** a model tester. With two connections a second that closed without a byte, and one request a second, status said "2 TLS handshakes a second fail". 0.4.0 says calm.

**Cause.** Such a connection counts as a failed handshake, and those are harm once they outnumber requests.

**Fix.** A connection that ends before its first byte counts as `client_closed`, and no longer as `tls_failed`.

**Test.** `test_a_monitor_that_only_connects_leaves_a_quiet_mesh_calm`.
