# A draft that no node ever had lifted a renamed service's request rules

**Found by** a model tester.

**How it showed.** `api` became `payments`, and its rule followed. Later `init` ran on a file that lacked the service, and then on the right one. After the reload the blocked request got 200, though its rule was still listed.

**Cause.** `init` kept former names only for the services of the present file.

**Fix.** A service that goes without an heir keeps its line in `former-names.txt`, less any name that another service takes. Gateways look up only the services that they have.

**What remains.** `init` does not know which of its outputs were installed. So a draft that gives the old name to another service still ends the tie, and one that lacks the service hides a rename in the next file.

**Test.** `FormerNames.OutlastDraftsThatLackTheirService`. One line of the older test expected a removed service's names to go, and now expects them to stay its own.
