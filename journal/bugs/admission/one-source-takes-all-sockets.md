# One address took every socket

**Found by** a model tester. It sent a request line on each of 1,000 connections, and 40 of 40 other addresses were refused.

**Cause.** Admission stopped counting a connection when it chose it for eviction, but the worker ended only idle ones. Nor was a source ever evicted that used each connection twice.

**Fix.** An evicted connection counts until it has closed, and closes within 2 s unless it waits for its answer. While room is short, a source that is losing many connections, or holds more than are free, gets no new ones. See [what a client can hold](../../decisions/admission/what-a-client-can-hold.md).

**Failed try.** Refusing such sources from 94% of the sockets on, where evictions begin, turned away a hoarder that eviction alone was dealing with. The line is 96%.

**Cost.** An evicted client [that holds many connections](eviction-resets-honest-transfers.md) loses a request that it takes over 2 s to send, or an answer that it takes over 2 s to read.

**Test.** tests/faults/test_held_by_clients.py: `cannot_take_every_socket`.
