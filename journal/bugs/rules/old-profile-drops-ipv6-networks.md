# A sync from an older profile removed a country's IPv6 networks

**Found by** a model tester. The command asked its own copy of `mesh.toml` whether the mesh serves IPv6.

**Fix.** It also asks the controller, whose list `mesh` has the prefixes. That costs one more call.

**Test.** `test_a_country_keeps_its_ipv6_networks_when_a_timer_syncs_with_an_older_profile`.
