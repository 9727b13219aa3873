# Retiring one of two gateways while a site was down ended acknowledgements

**Found by** a model tester. Every write exited with 1.

**Cause.** A new roster needed a majority of the old one, and the reload shut the retired gateway out.

**Fix.** Half of the old roster will do, once [the other half can no longer carry a lease](leader-change-withdraws-every-site.md).

**Cost.** Acknowledgements wait 11 s for such a change.

**Test.** `RolloutTest.OneOfTwoGatewaysIsRetiredWhileASiteHearsOnlyThatOne`.
