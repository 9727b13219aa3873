# An upload that stalled beside a stream was kept

**Found by** a model tester.

**How it showed.** Once the application had begun a stream, a client that stopped uploading stayed connected for up to an hour.

**Cause.** The wait for the answer's body ignored the request's deadline.

**Fix.** That deadline applies whenever the client owes bytes.

**Test.** `test_an_upload_that_stalls_beside_a_stream_is_ended` in `tests/faults/test_http_edges.py`.
