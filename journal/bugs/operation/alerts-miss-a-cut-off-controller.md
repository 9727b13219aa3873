# The alerts missed a controller that was cut off, and were slow to tell of a hold

**Found by** a model tester, by reading.

**Cause.** `SeawallNodeDown` asked whether any controller hears a node, and each hears itself. A log on hold takes no rule, and raised only the general warning after 15 minutes.

**Fix.** A controller's word on itself does not count. `SeawallRulesOnHold` fires after a minute.

**Test.** "A controller that only hears itself is down", in tests/monitoring/alerts_test.yml. It was not shown on running programs.
