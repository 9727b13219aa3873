# Customers were reported as bots after a bad deploy

**Found by** a model tester. A wrong port for the application, or a cap of 3 in place of 300, opened a report of a bot attack. In a young mesh, status also suggested a rule that dropped the only merchant's key.

**Cause.** Gateways judge traits whenever they are short of room, for whatever reason. Customers who are refused retry, and a young baseline knows little of them, so their traits seem to have outgrown it.

**Fix.** The controllers remember the rate of answers from before the trouble. While answers are under half of it, and demand is under ten times it, every refusal counts as a client's, and no traits or rule are shown.
Bots that were refused for three seconds before the fall stay bots. Admission is unchanged.

**Cost.** A smaller attack that begins during an outage gets no report until the outage ends. A controller that starts in a partial outage has no rate to remember.

**Not fixed.** Refusals below the cap with no earlier, better rate, as when a server is slow to confirm requests from the start.

**Tests.** `LostCapacityTest`.
