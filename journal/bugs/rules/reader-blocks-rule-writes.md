# A reader stopped rule writes

**Found by** a model tester. With a million rules, an anonymous caller on loopback asked for the backup 100 times and hung
up each time. The next `rules add` took 61 to 76 s. A reader's 520 long polls also took every connection of port 7443.

**Cause.** Reads and writes shared the rule book's thread in order of arrival, with no limit. A port's 512 connections
were shared by all users, and nothing counted the answers that waited to be read.

**Fix.** Reads wait in a `LookQueue`, 32 for each user, and users take turns. One look runs at a time, and the writes that
waited during it go before the next. The server gives each caller its own `Allowance`: 512 connections, and 180 MiB of bodies
and unread answers. The relay refuses with 429 while 60 MiB wait in the session, which would otherwise end at 256 MiB and take etcd's traffic with it.

**Rejected.** Writes always first: a feed that never pauses would starve `explain`. One write for each look: a hundred
queued writes would wait for a hundred backups. One short queue for all readers: an anonymous caller would shut the operator's own reads out.

**Cost.** A write can still wait for the one look that is running. A user's 33rd waiting read gets 429.

**Tests.** tests/faults/test_api_bounds.py: `abandoned_reads_keep_no_writer_waiting`, `answers_that_nobody_reads_take_bounded_memory`,
`a_readers_connections_leave_room_for_a_writer`.
