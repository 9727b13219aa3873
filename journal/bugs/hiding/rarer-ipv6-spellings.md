# Some spellings of IPv6 passed

**Found by** a model tester, and by reading. Hosts' names with dashes for colons, `ip6.arpa`, a dotted tail, a word such as `node` that runs into the first group,
`::ffff:` with escaped colons, and BIG-IP's long cookies all passed.

**Cause.** Only groups between colons had a reader.

**Fix.** That reader takes either mark and a dotted tail, and the forms that spell all 32 digits share another.

**Test.** `Hiding.MasksTheRarerSpellingsOfIpv6`.
