# Checks kept a name that the application no longer accepted

**Found by** a model tester. A service had two `hosts` and no `health_host`, and its application began to answer the first with 400. All clients were refused. In 0.4.0 a reload or a restart ended that, and with the table of servers neither did.

**Cause.** The name that had passed was remembered for good, so that a server which fails with 403 stays out.

**Fix.** After a reload or a start, and until that name passes again, a 4xx still fails the check but gives another name a trial. Only a 2xx replaces the name.

**Not taken.** Trials after every 4xx. A passing 403 could move the checks to another site on the same server, with no operator at hand.

**Cost.** A server that keeps failing with a 4xx is checked under its own name only every other second.

**Test.** `test_checks_find_the_new_name_of_an_application_that_refuses_its_old_one`.
