# Stuck handlers, or long-polls by POST, took every permit

**Found by** model testers. After 40 handlers that never ended, an origin with a cap of 40 refused everything; release 0.2.0 went on serving.

**Cause.** A request keeps its permit until the application speaks or closes. Only GETs and uploads were held to a part of the permits.

**Fix.** One route, which is a method and a path without its identifiers, may hold unconfirmed three quarters of what the other routes have left. Its further
requests wait in a line of their own, so that they do not hold up payments. Among several services one may have only half of the permits unread, so there a route,
or all GETs, stop at seven eighths of that half.

**Cost.** A burst on one route sends its last quarter only as the first are confirmed. A silent application with one route, and answers of over 3 s, uses a little less.

**What cannot be fixed.** The permits that stuck handlers hold stay unused. The gateway sees the same from a stuck handler as from a frozen process that has yet to
read the request, and its kernel will hand the request over even after a reset. Any time limit lets that process wake to requests over the cap, and
[the cap wins](../../decisions/admission/proof-that-a-request-was-read.md). The same holds for a server that has lost power, which looks like a paused virtual machine whose packets are queued,
and for a slow upload, which the kernel acknowledges whether or not anybody reads it. Paths whose identifiers have no digit count as many routes.

| The gateway sees | In one history | In the other |
| --- | --- | --- |
| Acknowledged requests, no answer, and probes that are answered | `leave_all_of_the_cap`: they were read, and their permits could go | `frozen_for_longer_than_the_timeout`: one process wakes, and reads them all |
| Acknowledged requests, and then no packet at all | `server_that_loses_power`: they are gone | `seems_to_have_lost_power`: the server was paused and cut off, and reads them while the other has the rest of the cap |

**Tests.** `test_stuck_handlers_of_a_silent_application_do_not_shut_its_origin` and `LongPolls.ByPostAtASilentApplicationLeaveAQuarterOfThePermitsToPayments`.
Expected to fail: `leave_all_of_the_cap`, `server_that_loses_power` and [slow uploads from several sources](one-source-uploads-hold-the-cap.md).
`server_that_loses_power` at first asked for 80 answers of 0.8 s a second, which take 144 permits of 100 with no fault. At 48 a second it passes without the fault, and fails with it.
