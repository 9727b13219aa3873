# Handlers that outlived their gateway did not count towards `max_in_flight`

**Found by** a model tester. At a limit of 8, 16 handlers ran after `seawall restart`, a crash or a shard's death.

**Cause.** A place in flight was only a count in the shards' memory. Permits outlived their process, but places did not.

**Fix.** A connection that has waited 0.25 s for its answer is closed, and not reset, when its process dies. The kernel then lists it until the server
answers or closes, and `Orphans` already followed such connections for the cap. `OrphanedHandlers` holds one place for each. Connections do not name their
service, so the supervisor keeps each limited service's count in the runtime directory, and charges none with more than that. As with a request that has
timed out, a sick server's places are free while another is healthy.

**Not taken.** A note from the shard for each slow request would be exact, but costs two messages for each, on the requests' path. Holding every
place for `application_timeout_s` would stop a busy service for 75 s after each crash.

**A mistake on the way.** The lines that orphan a connection after a 100 first stood behind `parse()`, which can give the connection back. They passed
the tests of this bug, and crashed when the 100 and the answer came in one read. Another model developer caught that before they were merged.

**Cost.** Stuck handlers now keep their places through a restart of the gateway. A dead shard's places stay taken for half a second.

**Still open.** Handlers that began in the last 0.25 s before a crash, those that are streaming an answer, and all after a reboot or over a minute's absence.
With `application_http2`, [a timeout resets the stream](confirmed-request-gives-up-its-place.md).

**Test.** `test_handlers_of_an_earlier_run_keep_their_places_until_they_end`, whose three cases all ran too many handlers before.
