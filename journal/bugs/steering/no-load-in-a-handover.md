# A flood that began in a long handover was not seen

**Found by** the developers. With the new daemon paused, the planner kept the site's last report, and the phase stayed calm under a flood.

**Cause.** The understudy has the traffic and the counters, and only the daemon reported.

**Fix.** The understudy reports its load each second. The leader takes nothing else from it, and that only once the daemon has been silent for 3.5 s: the understudy gets no sFlow, so in a short handover the last report is better.
The planner still pulls no lever at a site that has been silent for 8 s, since no process there would obey.

**Test.** `test_load_is_reported_in_a_long_handover`.
