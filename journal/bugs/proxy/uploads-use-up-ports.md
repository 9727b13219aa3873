# Uploads that got 204 used up the gateway's ports

**Found by** a model tester, with no fault. Release 0.2.0 did not have it.

**How it showed.** Node answered POSTs of 17,000 bytes with 204. After 28,173 within a minute the gateway could open no connection to it, its health check failed, and clients got 503.

**Cause.** Such a 204 is [never reused](stray-body-answers-next-client.md), and a 2xx to a body over 16 KiB [ends in order](../flows/early-answer-upload-reset.md). So the gateway closed first, and TIME_WAIT held each port for a minute.
Bodies over 256 KiB, and servers that close just after they have answered, went the same way.

**Fix.** A gateway ends at most 12,000 such connections a minute in order, divided among its workers. Past that it resets those whose request has arrived whole.

**Ideas that do not work.** To send the FIN and reset later: the kernel enters TIME_WAIT as soon as the application closes too. To wait for the application's close: it keeps an idle connection for seconds or minutes.

**Cost.** Above 200 a second, an application that answers before it has read the body meets a reset. Linux hands it the body all the same. Other systems were not tried.
WebSockets, and requests that are answered before they have all arrived, always end in order and are not counted.

**Test.** `tests/faults/test_ports.py`.
