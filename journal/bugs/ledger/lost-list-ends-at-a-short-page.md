# `ledger lost` left out most keys while older ones expired

**Found by** two model testers. It listed about 950 of 2,500 keys, and exited with 0.

**Cause.** A voter cut its keys to a page, and then dropped those that had just expired. The gateway took a short page for the last.

**Fix.** The voter fills its page with live keys. The gateway also asks each voter again from its last key, until that can add nothing to the page. So a short page from a voter of 0.5.0 ends nothing, unless all of its keys have expired.

**Cost.** One more round trip for the last page.

**Test.** `Voter.FillsAPageOfLostKeysWhileOthersExpire`.
