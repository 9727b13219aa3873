# A crash beside a server that is off shrinks the cap (open)

**Found by** a model tester. Release 0.2.0 held no permits after a crash, and could exceed the cap.

**How it showed.** One of two servers had been off for some time. The other answered in 1 s, at 42 a second and a cap of 100. After the death of the gateway or its worker, 42 permits stayed held, and 146 of 504 requests were refused.
That lasts until the server is back, or is removed from `mesh.toml`.

**Cause.** Only the number of unconfirmed requests outlives a crash, and not where they went. So [their permits wait for every server](bug-cap-after-restart-with-a-frozen-server.md), and one that is off looks like one that is paused with requests unread.
[Without a 100](bug-expect-breaks-applications.md), every request in flight is unconfirmed.

**Not fixed.** No fix was tried. A worker chooses the server after the permit is given, and tells nobody before it sends. A count for each server, in memory that workers share with the next run, would mend all but a reboot.

**Test.** `test_a_crash_costs_no_permits_for_a_server_that_was_already_off`, expected to fail.
