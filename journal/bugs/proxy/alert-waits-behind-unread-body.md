# A cut upload loses its key if its TLS server is slow to read

**Found by** a model tester. A client broke off after 400 kB of 2 MB, and the handler began to read after 3 seconds.
The retry got 409 `key_outcome_lost`, although the manual says that it runs. Python's server also took the 131 kB in its socket for the whole body.
Without TLS, the read failed and the retry ran.

**Cause.** The fatal alert queues behind the part of the body that the server has not read. `Call::break_off` gives up after one second without progress.
The server then gets a bare reset, and the key is kept, so nothing runs twice.

**Fix.** The alert gets `application_timeout_s`. The retry gets `key_running` meanwhile.

**Test.** `tests/faults/test_cut_uploads_to_busy_servers.py`.
