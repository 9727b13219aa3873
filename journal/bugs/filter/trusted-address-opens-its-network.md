# Trusting one IPv6 address opened a site's host to its whole /64

**Found by** a model tester. A stranger beside a trusted /128 connected to a closed port of the host. Neighbours and nodes were trusted in the same way.

**Cause.** One list of 64-bit masks served both families.

**Fix.** Each family has its own list, and IPv6 compares all 128 bits. A prefix of one family can no longer match the other.

**Cost.** 6 KB more policy. Whoever relied on the rest of the /64 must list it under `trusted`.

**Tests.** tests/faults/test_site_hosts.py: `trusting_one_address`.
