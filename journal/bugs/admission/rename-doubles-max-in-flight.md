# A renamed service can have twice its `max_in_flight`

**Found by** a model tester. With `max_in_flight = 8` and 8 slow requests in progress, a reload renamed the service. The application then had 16.

**Cause.** `Counts::number_of` gives the new name its own counts, which start at zero.

**Fix.** It is not fixed yet.

**Test.** `test_max_in_flight_holds_through_a_new_name` in `tests/faults/test_renamed_links.py` is expected to fail.
