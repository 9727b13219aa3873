# The cap broke when a frozen server with half-sent requests left DNS

**Found by** a model tester. Sixty requests of 200 KB timed out at a frozen server, and its name then moved to another. At the thaw the servers read 146 requests in a second, at a cap of 100.

**Cause.** The server's prober holds the permits of such requests, and `UnconfirmedRequests::reconfigure` drops it when the server is no longer listed.

**Fix.** A prober now [outlives its server's listing](forgotten-server-breaks-the-cap.md).

**Test.** `test_the_cap_holds_when_a_frozen_server_with_large_requests_leaves_dns` in tests/faults/test_departed_servers.py.
