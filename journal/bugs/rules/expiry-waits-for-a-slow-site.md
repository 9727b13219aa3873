# No rule expired while one slow site fetched a large list

**Found by** a model tester.

**How it showed.** One site's backhaul carried 4 Mbit/s, and a feed of 900,000 prefixes was synced. A block for 10 s lasted up to 27 s at the other site.

**Cause.** Expiry is a write, and writers wait while a site is 2 s behind.

**Fix.** Expiry goes to the head of the editor's queue, and passes that bound. The other sites enforce it on arrival. The slow site's debt stays bounded, since expiry adds about one version a second, and only removes rules that exist.

**Cost.** A write that would renew a rule may still be waiting when the rule expires. The rule is then off until that write has its turn.

**Test.** `RolloutTest.ARuleExpiresOnTimeWhileWritersWait`.
