# Idle values of a daily limit freed the busiest clients of another limit

**Found by** a model tester. After 200,000 accounts had made one request each, 12 to 24 of 600 addresses passed a limit of 3 logins, most of them 20 times.

**Cause.** `RuleMeters` evicts the meter that is paid off soonest. One request under a daily limit owes more time than a full short limit, so two busy values in one set reset each other.

**Fix.** It is not fixed yet.

**Test.** `RuleMeters.IdleValuesOfOneLimitDoNotFreeTheBusyOnesOfAnother` is expected to fail.
