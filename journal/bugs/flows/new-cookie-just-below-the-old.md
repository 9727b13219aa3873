# A reused port waited for a retransmission

**Found by** `ReusedPorts.OpenANewConnectionThatTheOldOneCannotHarm`, which failed in 12 of 432 runs. In the six that we traced, the new cookie was under 65,536 below the old connection's, and the new connection opened within 2 s more of real time.

**Cause.** The first segment bears the cookie, so it met the strict test, and the handshake waited while the old connection was probed. The client answered that probe for its new connection, a byte further on and so without a cookie. `Tracker::fits` took the answer for an overtaken segment of the old connection, so the waiting handshake never saw it.

**Fix,** in two parts. An overtaken segment was sent before one that has arrived, so it cannot begin beyond all that the client is known to have sent. `fits` now demands that of an old acknowledgement, which also helps when the new connection is at another gateway. And while a handshake waits for the ports, every segment meets the strict test. That covers a new cookie within the old connection's unacknowledged bytes.

The test had been made to wait in this case. It no longer does, and passed 400 runs of 400.
