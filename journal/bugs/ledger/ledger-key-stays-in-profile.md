# `ledger.key` stayed in a profile whose name got another role

**Found by** a model tester. A site with a retired gateway's name was handed the ledger's secret.

**Cause.** `init` only added files.

**Fix.** It deletes those that the role must not have.

**Cost.** None.

**Test.** `ProvisionTest.ANameThatGetsAnotherRoleLosesTheSecretsOfTheOld`.
