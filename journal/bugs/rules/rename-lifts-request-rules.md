# Renaming a service lifted its request rules

**Found by** a model tester. After a rename as the manual has it, `drop requests service payments path /admin` was still listed, and matched nothing.

**Cause.** Only the present name was compared.

**Fix.** `seawall init` follows renames, and gives gateways each service's earlier names in `former-names.txt`. Rules match those too.
Matching `former_name` alone would have lasted only as long as that line, which a service without keys never has. Refusing the reload would have missed restarts and new gateways.

**Left.** A service that changes its name, hosts and servers at once, without `former_name`, is a new one.

**Tests.** `test_a_rule_outlives_the_renaming_of_its_service` in tests/faults/test_rule_evasion.py, and `FormerNames.*`.
