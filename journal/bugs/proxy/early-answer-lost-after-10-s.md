# An early answer was lost if the upload went on for 10 s

**Found by** a model tester. Python's client, which reads only after it has sent all, was reset and never saw nginx's 401.

**Cause.** The rest of a request was read and dropped for 10 s in all.

**Fix.** It is read for as long as the client keeps the pace that any request must.

**Cost.** A refused client can keep sending. It holds a socket, which counts against its source and can be evicted.

**Test.** tests/faults/test_http_edges.py: `an_early_answer_reaches_a_client_that_uploads_for_long`.
