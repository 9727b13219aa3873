# Partners had no priority at a service's or a route's limit

**Found by** a model tester. In a flood, 0 to 11 of a partner's 60 requests were served under `max_rps`, and 16 to 25 under `max_in_flight`. Slow responses beside an idle service did the same.

**Cause.** Only the queue for the cap's permits ranks requests.

**Fix.** See [the fix and its cost](service-limits-too-high-and-too-low.md).

**Test.** `test_a_partner_goes_first_at_a_services_limit` in `tests/faults/test_partners.py`.
