# `init` accepted more than a site's filter holds

**Found by** a model tester. With nine `host_ports`, no site could start.

**Cause.** Only the filter knew its limits.

**Fix.** The parser refuses more ports, services, prefixes, neighbours or trusted sources than fit.

**Test.** `test_init_refuses_more_than_a_sites_filter_holds`.
