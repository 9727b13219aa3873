# Stopping a gateway dropped a body that its application had accepted

**Found by** a model tester. A client had its 202. After an ordinary stop, the HTTP/2 handler read 0 of 60,000 bytes.

**Cause.** Connections stay open after such a success, since a server discards unread bodies when they close. A drain did not count them.

**Fix.** The drain's last stage waits for them. A first fix counted them in the first stage too, which one POST every few seconds then held for 11 minutes.

**Cost.** Behind `application_http2`, a stop ends no sooner than 10 seconds after the last success for a body, or `application_timeout_s` after the last 202 or body over 16 KiB.

**Test.** `outlives_a_stop`.
