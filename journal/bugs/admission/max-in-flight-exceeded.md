# `max_in_flight` did not hold

**Found by** a model tester. With 4, an application had 6 requests at once behind three gateways, and 8 after a reload had added a service above it.

**Cause.** Each gateway's part was rounded up, and requests were counted by their service's place in the file.

**Fix.** The limit is divided as the cap is, into whole parts that add up to it. One that is smaller than an origin's number of gateways is refused. Admission gives each
service's name a number that no reload changes.

**Tests.** The three on `max_in_flight` in `tests/faults/test_refusals.py`.
