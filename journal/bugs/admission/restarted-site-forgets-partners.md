# A site that restarted during an overload reset partners for up to 10 s

**Found by** a model tester. A partner lost 20 to 28 of about 45 new connections after the site's restart or crash.

**Cause.** Gateways send the list of partners and regulars every 10 s, and not to a site that has just connected.

**Fix.** A gateway sends its last list at the start of each session with a site.

**Test.** `test_a_partner_gets_new_connections_after_a_sites_restart` in `tests/faults/test_partners.py`.
