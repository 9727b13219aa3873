# Idle values of a daily limit freed the busiest clients of another limit

**Found by** a model tester. After 200,000 accounts had made one request each, 12 to 24 of 600 addresses passed a limit of 3 logins, most of them 20 times.

**Cause.** `RuleMeters` evicts the meter that is paid off soonest. One request under a daily limit owes more time than a full short limit, so two busy values in one set reset each other.

**Fix.** The meter that has used the smallest share of its limit gives way. That alone fails beside a limit of one a day, where every idle value has used it all.
So a set now has 16 meters, of which the 7 that were asked last are spared.

**Cost.** A full table takes 75 MB in place of 3 MB. Only the sets in use take memory.

**Test.** `RuleMeters.*`.
