# Two habits of servers that cost answers (open)

**Found by** model testers, at uWSGI and Starman.

## TLS that ends without its alert

An answer without a length ends with its connection. Over TLS the gateway asks for the closing alert, as RFC 9112 does, so a server that never sends one has every such answer turned into 502.
A server that crashes in mid-answer sends the same bytes. To accept them would pass on, and store, a cut answer as whole, and the brief forbids silent corruption. Answers with a length or in chunks are not affected.

## A process for each connection

A connection that the gateway keeps reusing holds one of such a server's processes. Once there are more connections than processes, the others wait in its backlog until the traffic pauses.
[The trial of a server](bug-trial-pins-a-servers-processes.md) no longer brings that about, but a burst or a second worker still can. Turning the server's keep-alive off avoids it.

No fix was tried. To close idle connections whenever a new one is slow to be answered would end reuse at every slow application. An unanswered probe tells the two apart, but workers do not hear of it in time.

**Tests.** tests/faults/test_servers_habits.py, both expected to fail.
