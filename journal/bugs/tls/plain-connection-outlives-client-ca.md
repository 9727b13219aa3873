# A plain connection went on paying after its port asked for certificates

**Found by** two model testers. 10 of 10 payments ran in clear, with no certificate.

**Cause.** Only connections with TLS were checked.

**Fix.** The review compares the connection with the service in both directions. A host also refuses a detour without a certificate if its own service asks for one.

**Test.** tests/faults/test_open_connections.py: `plain_connections_end_when_their_port_gets_tls`.
