# A gRPC upload ran again after its token expired half way

**Found by** a model tester, before any release had it. The server sent its metadata, charged a record, and ended the call with `UNAUTHENTICATED`. The retry charged it again.

**Cause.** A failure behind the metadata counted as a 401, whatever the server had been sent.

**Fix.** If the request had more than one message, such a failure frees the key only with `seawall-not-run`.

**Cost.** A stream whose server sends metadata before it checks the token uses up its key, as in 0.4.0. A server that sends no metadata, acts, and then says `UNAUTHENTICATED` still frees it. That cannot be told from a check that comes first.

**Tests.** `test_unauthenticated_amid_an_accepted_upload_uses_the_key`.
