# Neither removing a ban nor listing a partner ended it

**Found by** model testers. The address stayed shut out for the rest of its five minutes.

**Cause.** A gateway kept its own copy of the ban, which only time ended. And only the making of a ban looked at `partners`.

**Fix.** While it has bans, a gateway reads each new version of the rules, and pardons a source whose rule is removed. The leading controller removes the rules in `abusers` that overlap `partners`, at each reload and whenever it takes over.

**Cost.** That reading. A gateway that was away so long that it gets a snapshot misses the removal, and its copy runs out by itself.

**Tests.** `test_an_address_is_served_again_once_its_ban_is_removed` and `test_a_banned_merchant_is_served_once_it_is_a_partner`.
