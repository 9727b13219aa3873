# One event stream held a drain, and a slow upload lost its answer

**Found by** a model tester, before the change was released. With one stream open, a stopping gateway that took no more connections was still there after 50 s, where 0.2.0 took 10 s. And a drain waited for a slow upload, passed it on, and reset its client 2 s later.

**Cause.** [A transfer](drain-cuts-slow-reader.md) was a request being read, or any unacknowledged byte. A stream nearly always has one, and a request at the application has none.

**Fix.** An answer without a length counts only while its socket is full, or once it is all in there. A request counts until its answer begins.

**Cost.** A stream whose client falls behind can still hold a drain for 11 minutes.

**Test.** tests/faults/test_slow_clients.py: `an_event_stream` and `a_slow_upload`.
