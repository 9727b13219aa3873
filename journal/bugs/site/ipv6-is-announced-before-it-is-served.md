# A site that gained IPv6 announced it before it could serve it

**Found by** a model tester. No controller led after the reload, so the restart that makes the IPv6 tables failed. The site drew IPv6 clients for good.

**Cause.** The announcer followed the config and not the filter, and the restart was tried once.

**Fix.** The announcer exports nothing in a family that the filter lacks, and its sessions report that family as lacking. The restart is repeated until it works, as is the one that makes room for rules.

**Cost.** A site whose restart keeps failing starts a standby again 5 s after each failure.

**Tests.** tests/faults/test_served_families.py: `gains_ipv6`.
