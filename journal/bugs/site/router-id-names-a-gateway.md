# A site on a gateway's address told its provider that address

**Found by** a model tester.

**How it showed.** The provider's router showed the gateway's address as the neighbour's identifier.

**Cause.** The BGP identifier was the site's backhaul address, which a gateway or controller may share.

**Fix.** Such a site takes its identifier from its node id. Other sites keep theirs, since a new identifier restarts every session.

**Test.** `test_a_site_on_a_gateways_address_does_not_name_itself_by_it`.

**Cost.** Such a site's sessions restart once at the upgrade.
