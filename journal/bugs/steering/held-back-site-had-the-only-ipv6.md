# A site was held back although no other had IPv6

**Found by** a model tester. The only site with IPv6 was down while a service was added. It returned, and announced nothing, so IPv6 clients of every service had no route. 0.4.0 serves them, since it holds no site back for a service.

**Cause.** A stale site waited if an up-to-date one had a transit in either family.

**Fix.** It announces once one of its transits offers a family that no up-to-date site has.

**Cost.** It then announces both families, and drops the new service's clients until it is reloaded. Status names it.

**Test.** `test_the_only_site_with_ipv6_announces_though_it_has_missed_a_new_service`.
