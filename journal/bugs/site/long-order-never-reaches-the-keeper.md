# A site with many prefixes and Flowspec neighbours went dark

**Found by** a model tester. All ten routes were withdrawn, and the site said that it lacked nothing.

**Cause.** BIRD's configurations go to the keeper in one message, which passed the socket's default buffer. The renewal of the hold is in the same message.

**Fix.** The daemon gives the socket 2 MiB, which the limits on rules and neighbours cannot fill. An order that cannot be sent shows in the status.

**Considered.** Passing a file, which an inherited keeper of 0.4.0 could not read. Renewing the hold apart, which would keep a route up whose withdrawal could not be sent.

**Cost.** None.

**Tests.** tests/faults/test_last_routes.py: `many_prefixes`.
