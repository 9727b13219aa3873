# A broken-off batch was paid twice at a Python server with TLS

**Found by** a model tester. A client closed after 400,000 bytes of a keyed batch with a `Content-Length`. The handler's `read()` returned that part without an error, so it paid those rows. The retry paid them again. This happened at wsgiref, and at gunicorn's sync, gthread and gevent workers. Without `tls_name`, the same handlers ran once.

**Cause.** The gateway frees the key, and tells the application only by a TCP reset. Under TLS, Python 3.11 reports that as the end of the data. These servers do not compare what they read with the stated length, so only a handler that does so is safe. The manual does not ask for that, nor for [Node's check of `request.aborted`](cancel-looked-like-the-end-of-a-body.md).

**Fix.** A fatal TLS alert goes before the reset. The key is freed only once the server's host has the alert, or has reset the connection itself.

**Cost.** The key is freed up to 0.25 s later. If the server reads nothing for `application_timeout_s`, the outcome is lost.

**Test.** `tests/faults/test_cut_uploads_over_tls.py`.
