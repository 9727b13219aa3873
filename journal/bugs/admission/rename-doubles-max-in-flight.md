# A renamed service can have twice its `max_in_flight`

**Found by** a model tester. With `max_in_flight = 8` and 8 slow requests in progress, a reload renamed the service. The application then had 16.

**Cause.** `Counts::number_of` gives the new name its own counts, which start at zero.

**Fix.** At a reload, the supervisor gives the new name the old one's number, before any shard hears of it. It tells a rename as request rules do, so no `former_name` is needed.
A later service under the old name gets a fresh number. A gateway states its part of each limit under both names, since its siblings reload at other times. That part has no test.

**Tests.** `holds_through_a_new_name` and `under_a_former_name` in `tests/faults/test_renamed_links.py`.
