# Nothing said that the rest of a prefix would go dark

**Found by** a model tester, who followed the guide on a /24 that was in use. After `seawall found`, its DNS, VPN and other hosts were unreachable.

**Cause.** Sites announce whole prefixes and pass only the services. That is the design, but neither the guide nor a command said so.

**Fix.** `seawall init` says it for each prefix of a new mesh, and so does the guide. Carrying other traffic would be a new feature.

**Test.** `test_init_says_that_the_rest_of_a_prefix_goes_dark`.
