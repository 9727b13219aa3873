# A stranger's long chains of certificates made payments late

**Found by** a model tester. One address sent chains of 220 certificates to a service with `client_ca`, 40 at a time. As few as 45 of 60 payments to another service were on time.

**Cause.** OpenSSL parses a whole chain in one step, before it verifies any of it. No handshake was charged to its source.

**Fix.** Handshakes [take turns by source](../../decisions/proxy/costly-work-takes-turns-by-source.md), as requests do. One that succeeds has 4 ms for free, and one that fails or is given up has nothing.
A lower limit on a chain's size would have shut out some real clients, and only made the stranger send more chains.

**Cost.** Each unfinished handshake takes about 70 bytes more.

**Test.** `test_a_strangers_long_chains_of_certificates_make_nobody_late` in tests/faults/test_costly_requests.py.
