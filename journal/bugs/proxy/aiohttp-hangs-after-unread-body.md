# Behind aiohttp, a request hung after another's body was left unread

**Found by** a model tester, as a lead. Release 0.2.0 does the same.

**How it showed.** A handler answered a body of 140,000 bytes without reading it. The next request on that connection, whoever sent it, had no answer. With 131,000 bytes all was well.

**Cause.** aiohttp 3.8 seems to stop reading its socket once 128 KiB wait for the handler, and not to resume. Its kernel had acknowledged the whole body, so the gateway took the connection for clean.

**Fix.** No connection is reused after a body over 64 KiB. The limit was 256 KiB. Nothing tells the gateway whether a body was read.

**Cost.** A new connection to the application, and with TLS a handshake, for each such request. [The limit on spent ports](uploads-use-up-ports.md) covers them.

**Test.** `test_a_request_is_answered_after_one_whose_body_was_not_read`.
