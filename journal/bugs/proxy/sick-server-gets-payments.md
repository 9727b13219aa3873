# A sick server got payments, and its errors were stored

**Found by** model testers. A server that answered only 500 got 37 of 600 payments after a restart, 40 of 1,600 when DNS rotated its answers, and 24 of 60 when its healthy neighbour stopped. One that answered 403 was healthy for good after a reload. A reload also forgot which server was busy.

**Cause.** A server counted as healthy until it had failed twice. The pool went on to sick members after a failed connection. Rebuilt checks forgot that their Host had passed, and so took a 403 for an objection to the name. A new pool began with no load.

**Fix.** Only the servers of a service with the best evidence get requests. A pass is best. An objection to every name is weaker, and so is awaiting a first check in the place of healthy servers, which keeps a replacement of them all from refusing clients. A Host that has passed is kept in [the table of servers](../../decisions/proxy/one-table-of-servers.md). A server that failed with an answer is never tried. One that gave none is a last resort as before, since an overloaded server still completes payments. Successive pools share each server's load.

**Cost.** A gateway that starts waits for one check. If a reload or DNS replaces every server, a new one that is broken can get requests until the first check ends.

**Tests.** tests/faults/test_sick_servers.py.
