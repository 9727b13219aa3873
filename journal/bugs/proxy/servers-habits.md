# Two habits of servers that cost answers

**Found by** model testers, at uWSGI and Starman.

## TLS that ends without its alert (cannot be fixed)

An answer without a length ends with its connection. Over TLS the gateway asks for the closing alert, as RFC 9112 does, so a server that never sends one has every such answer turned into 502.
A server that crashes in mid-answer sends the same bytes. To accept them would pass on, and store, a cut answer as whole, and the brief forbids silent corruption. Answers with a length or in chunks are not affected.

**A try** accepted such an end behind whole JSON. It [stored a cut answer](cut-json-lines-look-whole.md), and was undone.

## A process for each connection

A connection that the gateway keeps reusing holds one of such a server's processes. Once there were more connections than processes, the others waited in its backlog until the traffic paused.
[The trial of a server](trial-pins-a-servers-processes.md) no longer brings that about, but a burst or a second worker still could.

To close idle connections whenever a new one is slow to be answered would end reuse at every slow application. An unanswered probe tells the two apart, and a request's silence already sets one off.

**Fix.** While a probe has waited for over 0.2 s, the main process tells the workers at every tick, and each closes one idle connection to that application. The probe stands in the same backlog, so this ends once those before it
have been taken. Closing all of them at once would answer a merely overloaded server with a storm of handshakes.

**Cost.** Up to ten new connections a second for each worker while a probe waits. A starved connection still waits about a second, so turning such a server's keep-alive off remains the better way.

**Tests.** tests/faults/test_servers_habits.py, where `bare_close` is expected to fail and `a_crash_cuts` plays the same bytes. `no_closing_alert`, for JSON, is expected to fail too.
