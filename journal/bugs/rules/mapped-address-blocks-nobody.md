# A block of `::ffff:192.0.2.7` blocked nobody

**Found by** a model tester. Dual-stack servers log IPv4 clients so. A list of them was acknowledged, and the clients went on paying.

**Cause.** Such a source was stored as IPv6, which no packet matches.

**Fix.** Rules, lists and `explain` read it as IPv4. `::ffff:0:0/96` itself stays IPv6, since lists of bogons hold it and do not mean every client.

**Left.** A rule that is already stored in that form stays idle until its list is synced, cleared or restored.

**Tests.** `RuleText.PrintsWhatItParsesInOneForm`, `ListFile.EveryFormGivesTheSameEntries`.

Another tester found that a feed's `limit` for a /24 comes before another list's `drop` of its /16. That is the documented precedence, but the manual's next sentence promised more, and now says both.
