# `force-keys` gave up keys that gateways could still find

**Found by** a model tester. The operator forced for a name that nobody had used, as the manual advised, and the retries of another name that had just moved ran again.

**Cause.** It struck every entry that no gateway reported.

**Fix.** It strikes only the entries that cause a refusal, if there are any, and prints them. It asks for `--service` if they are of several services, or if a gateway still seeks keys by one. After an upgrade, where the operator only vouches for the secret, it now keeps the guard against dropping `former_` lines early.

**Cost.** Some uses of the command need the new option.

**Tests.** `test_force_keys_for_a_name_that_nobody_used_gives_up_no_other_names_keys`, and `VouchingForTheSecretGivesUpNoFormerScope`.
