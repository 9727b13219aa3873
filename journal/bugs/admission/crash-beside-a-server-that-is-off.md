# A crash beside a server that is off shrank the cap

**Found by** a model tester. Release 0.2.0 held no permits after a crash, and could exceed the cap.

**How it showed.** One of two servers had been off for some time. The other answered in 1 s, at 42 a second and a cap of 100. After the death of the gateway or its worker, 42 permits stayed held, and 146 of 504 requests were refused.
That lasts until the server is back, or is removed from `mesh.toml`.

**Cause.** Only the number of unconfirmed requests outlives a crash, and not where they went. So [their permits wait for every server](cap-after-restart-with-a-frozen-server.md), and one that is off looks like one that is paused with requests unread.
[Without a 100](../proxy/expect-breaks-applications.md), every request in flight is unconfirmed.

**Fix.** A server that takes no connection for a health check is now probed, and so barred. Workers send a barred server nothing, so it can have only the requests that held a permit when they were told.
The main process keeps the number of those that still do in `/run/seawall/barred`, and takes a server off that list before the workers may use it again. The next run holds only so many permits for it, and lends the rest of its share as usual.
A worker's death uses the same knowledge.

**Turned down.** A count for each server in memory shared with the workers would be exact, but every request would pay for it, and a worker's death would leave it wrong.

**Limits.** A reboot loses the list. A long-poll that began before the server was barred counts against it.

**Tests.** `test_a_crash_costs_no_permits_for_a_server_that_was_already_off`. `test_the_cap_holds_when_a_gateway_restarts_while_one_of_two_servers_is_frozen` has a case in which the frozen one is barred first.
