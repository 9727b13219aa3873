# A new limit inherited an old one's debt

**Found by** a model tester.

**How it showed.** One change removed `limit 1` and added `limit 1000000` for another source, which lost 41 to 81 SYNs. A raised limit went on dropping for up to 3.8 s.

**Cause.** A rule's meter is found by a number that the next rule reuses.

**Fix.** A commit clears the meters of the limit rules that it put. The XDP program is unchanged.

**Test.** `Limits.ANewOrRaisedLimitRuleInheritsNoDebt`.
