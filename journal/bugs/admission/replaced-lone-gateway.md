# A frozen server got more than its cap after its only gateway was replaced

**Found by** a model tester. The server woke, and its origin read 175 requests in a second at a cap of 100.

**Cause.** A gateway's unread requests were taken over by its siblings, or by its own next run. A replacement under another name was neither.

**Fix.** Sites and controllers already held a sealed copy of each gateway's count. If that gateway and all its siblings have left the origin, they now send the copy to each gateway that takes its place. That one holds as many permits until every server has shown that it reads.

**Cost.** Each of several replacements holds the whole count, and does so again at each start for about a second, until the holders restart.

**Test.** `test_the_cap_holds_when_the_only_gateway_is_replaced`.
