# The cap, and an application that stops reading

The cap's proof rested on one sentence: a request is received at some moment between the taking of its permit and its answer.
For a request with no answer we had written "or until the gateway stops waiting", and never asked whether the application knew of that.

The independent check asked. It stopped an application for 14 s, and restarted both of its gateways meanwhile. The old runs' 111 requests
still lay in the application's sockets, the new runs sent 120 more after their 1.75 s, and on waking it received 231 in one second under
a cap of 120. The same follows from a timeout, from a worker's death and from a health check that times out. The lab had never shown it,
because its application never stops reading.

| Option | Why not |
| --- | --- |
| Reset the abandoned connection | Bytes that have arrived may still be read after a reset, or may already be in the application's own buffer |
| Keep the connection, and the permit, until the application answers or closes | Exact for a timeout. But one stuck handler keeps a permit for ever, and a restart forgets all |
| Send one request, and wait for its answer | That request is itself a receipt, and each restart or timeout adds another to the pile |
| Store the number in flight on disk | A write for each request, and an empty disk needs another answer anyway |
| Knock: connect, and close without a byte | Chosen. Only a server that is reading closes in return, and it is no request |

Only the last was built. Three tests in `tests/gateway` freeze an application across a timeout, a worker's death and a restart. All
three fail with the knock taken out.

The first draft let a permit go as soon as the knock was answered. But a server with many threads may get to the newest connection
first, so there is half a second for it to catch up. That is a margin and no proof: a server that closes empty connections while it leaves
full ones unread defeats the knock.

It also missed loans. A restarted gateway that sends nothing has permits to spare, and would have lent its sibling the very share
that its previous run had left in the application's sockets.

The exact rule after a restart is to send nothing until *every* application has answered. One hung host would then stop a whole
gateway, which is worse than the burst that it prevents. So only the silent application is barred, and
[the list of limits](cap-shares-and-door.md#limits-as-built) states what is left. The knock is now called a probe. For a while it [spoke for every request](knowing-that-a-request-was-read.md); now only for
[those whose connections are gone](proof-that-a-request-was-read.md).
