# A site that was drained while cut off announced when it returned

**Found by** a model tester. Four sites were cut off, drained, and healed 12 s later. Their router heard an announcement and then a withdrawal.

**Cause.** The lease came back before the orders, and a site awaited orders only at its start.

**Fix.** A site that has neither announced nor had orders for 3 s asks the leader, and announces when it has the answer, or after 1 s.

**Cost.** Such a site returns a round trip later, or 1 s later while no controller leads.

**Test.** `SiteEndTest.AsksForOrdersBeforeItAnnouncesAfterALongAbsence`.
