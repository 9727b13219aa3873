# A slow compressed answer got 504, but only on a detour

**Found by** a model tester. The application wrote a gzip body of stated length steadily, for longer than `application_timeout_s`.

**Cause.** A gateway holds such an answer until it is whole, so as to keep its length. On a detour the host did that, and the home took it for the application's silence.

**Fix.** A host holds it for half of that timeout at most, counted from the request, and then passes it on in chunks.

A range that the host must cut from a compressed answer was at first still held without a limit. It now has the same one.

**Cost.** Such an answer loses its `Content-Length`.

**Tests.** Both of `compressed_export` in tests/faults/test_detoured_answers.py.
