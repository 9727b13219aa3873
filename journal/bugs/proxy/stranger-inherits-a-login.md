# A stranger inherited another client's NTLM login

**Found by** a model tester. NTLM and Negotiate log the connection in, and the gateway gave that connection to the next client. About half of the requests without any credential got the user's statement.

**Cause.** Reuse was decided without a look at `Authorization`.

**Fix.** A connection that has carried such a scheme is never used again. To keep it for its client, as HAProxy does, would have been a new feature.

**Cost.** A new connection for each such request. Logins of several steps do not work.

**Tests.** test_logged_in_connections.py and `SomeSchemesLogTheConnectionIn`.
