# WebSockets and links whose clients were behind, or out of hearing, were reset

**Found by** a model tester, in three ways.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A restart reset a WebSocket whose client was behind | Waiting for its reader counted as an endless message. And a backlog is seldom read up to the end of a message | It counts as a backlog, and a hold stops it at the next message's end |
| A drain or the idle timeout reset a link whose client still read | Only copying counted as movement | `IdleClock` also counts what either end takes from its socket |
| Both were closed as idle while a dead site's routes moved | Only HTTP read the seat's `spared_until` | All three use `Seat::end_of_wait` |

**Cost.** A link that falls silent wakes once more, to ask its sockets. One that is still far behind 5 s into a restart gets small buffers, so that the hold can empty them, and keeps those if the restart fails.

**First try.** Leaving a backlog of up to 3 s to the hold left too little of its 4 s to spare.

**Tests.** tests/faults/test_lagging_clients.py: `stays_behind`, `still_reads`, `routes_move`.
