# An expired certificate opened new connections by resuming

**Found by** a model tester. Full handshakes were refused, but 10 of 10 resumed ones were served, and each gave a new ticket.

**Cause.** A session of the present TLS context was trusted without a look.

**Fix.** A ticket's certificate is verified before the ticket is used. If it fails, the client gets a full handshake, in which it can show a renewed one. Resetting it instead would have locked out a client that keeps offering its old ticket. An open connection takes no request after its certificate, or an issuer sent with it, has expired.

**Cost.** One verification for each resumption at a service with `client_ca`.

**Test.** tests/faults/test_open_connections.py: `an_expired_certificate_neither_resumes`.
