# A restart or a drain cut keyed requests whose responses looked endless

**Found by** model testers. A keyed gRPC-Web payment whose head had come was cut, and so was a keyed gRPC call older than `application_timeout_s`. Both lost their outcomes.

**Cause.** The content type and the request's age decided whether it was waited for.

**Fix.** `Exchange::work` asks first whether the request holds a claim. A drain does not end while an application works on one. Once its last stage has had its usual time, further requests get 503, so that a pipeline cannot prolong it. A client that still paces a claim 75 s later is reset, which frees the key of an upload and lets a response be stored.

**Cost.** A keyed response that never ends, and stays under 1 MiB, fails a restart and holds a drain until a second SIGTERM.

**Tests.** tests/faults/test_restarts_among_payments.py: `a_keyed_stream`.
