# Two servers' endings cannot be told from a crash

**Found by** model testers. Both are open, and nobody is charged twice.

**Long headers.** nginx and Tomcat announce no limit over HTTP/2, and end the stream or the connection at a head that is too long. The payment never ran, and is a lost outcome.
They use the same frames against floods, when a request may have run, and [no such word frees a key](../../decisions/proxy/no-word-frees-a-sent-request.md).
A fixed limit at the gateway would refuse heads that other servers take. A trial request of the same size would be sound, but runs at the application, and was not built.

**HAProxy's success for a long body.** It answers 200 and resets the stream with `CANCEL`. By our reading it does the same when its own server dies after an early 200.
To believe that would give a client a success for an upload that was dropped, so it is believed only [for a short body](success-before-a-failing-reset.md).

**Tests.** `tests/faults/test_unexplained_resets.py`, which are expected to fail.
