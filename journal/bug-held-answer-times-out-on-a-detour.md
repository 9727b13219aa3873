# A slow compressed answer got 504, but only on a detour

**Found by** a model tester. The application wrote a gzip body of stated length steadily, for longer than `application_timeout_s`.

**Cause.** A gateway holds such an answer until it is whole, so as to keep its length. On a detour the host did that, and the home took it for the application's silence.

**Fix.** A host holds it for half of that timeout at most, counted from the request, and then passes it on in chunks.

**Left,** by reading and without a test: a range that the host must cut from a compressed answer is still held without a limit.

**Cost.** Such an answer loses its `Content-Length`.

**Test.** `compressed_export` in tests/faults/test_detoured_answers.py.
