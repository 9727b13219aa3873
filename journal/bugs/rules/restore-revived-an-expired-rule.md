# A restore revived an expired rule

**Found by** a model tester. A gateway was cut off while an `allow` expired. The store was then lost, and the restore brought the rule back.

**Cause.** A restore left out the time since the nodes last heard a controller, and took the gateway's silence for an outage.

**Fix.** A restore ages rules by the wall clock, and the record of outages is gone. Keeping it would need proof that no controller ran, which restarted nodes cannot give.

**Cost.** A block whose time ran out during the outage ends with the restore. In 0.5.0 it got the rest of its time, if some node had stayed up. Every rule still lasts as long as was asked.

**Test.** `revives_no_rule`. It replaces four tests of the old behaviour.
