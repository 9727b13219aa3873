# A gateway that missed a reload served a revoked merchant

**Found by** a model tester. With two gateways, the merchant got 200 for about half of its payments, and status said "calm".

**Cause.** Each gateway knew only its own `client_ca`.

**Fix.** Gateways [share their revocation lists](../../decisions/mesh/revocations-only-grow.md). The tester had suggested a line in status.

**Tests.** `refuses_a_revoked_client`. The test of a detour's host relied on gateways that differ in their lists, so it now has a second case, in which they differ in an authority.
