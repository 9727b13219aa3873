# An HTTP/2 application that accepted early lost the end of the body

**Found by** a model tester. A Node server answered 202 at once, and stored 147,455 of 200,000 bytes without an error.

**Cause.** The gateway closed the connection once TCP had acknowledged the body, or after a second of rest. The server then discards what its handler has not read.

**Fix.** No frame says when a handler has read a body. So after a 202, or a success for over 16 KiB, the connection stays open for `application_timeout_s`, and after any other success with a body for 10 s.
It is reused as before. If a later client on it breaks off, that stream is reset and the connection stays. A restart hands its socket over.

Waiting only when the response came before the PING's acknowledgement was considered. But nghttp2 sends acknowledgements first, so that order shows nothing.

**Cost.** A shard keeps up to 1,024 more idle connections. Past that, those with the least time left are closed.
Stopping or killing the gateway closes them all, and one that has crossed a restart answers no PING.

**Tests.** `test_an_application_that_accepts_early_gets_all_of_the_body` and the two tests behind it.
