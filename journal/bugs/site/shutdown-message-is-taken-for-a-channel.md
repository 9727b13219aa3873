# A neighbour's shutdown message made a site believe that it took no IPv6

**Found by** a model tester. The message was "Maintenance on Port Channel 5".

**Cause.** Any line of BIRD's with ` Channel ` in it opened a channel.

**Fix.** Fields are matched at the start of their line.

**Cost.** None. An inherited keeper of 0.4.0 lacks the fix.

**Tests.** tests/faults/test_served_families.py: `shutdown_message`.
