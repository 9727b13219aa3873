# Status asked for half of the gateways when a forced store needed all

**Found by** a model tester. Two of three were up, the mesh was dark, and nothing named `rules resume`.

**Cause.** The sentence was older than the stricter proof for forced stores.

**Fix.** It asks for more gateways or sites, and names the commands that do without them.

**Test.** `tests/faults/test_forced_store_status.py`.
