# Refusals took 9 s when servers lost power

**Found by** a model tester, who silenced an origin's three servers. Every request got `no_application`, the last after 9.1 s.

**Cause.** Each server had 3 s to accept a connection, whatever was left of the request's time.

**Fix.** The attempts end 1.5 s after the request was asked about. Servers of the same health share what is left, so that a dead one leaves time for the next.

**Cost.** A server that needs over 1.5 s for its handshakes is passed over, and over 0.4 s for a request that has already waited.

**Test.** `test_requests_are_refused_in_time_when_the_servers_lose_power`.
