# A retry ran again under other `key_headers`

**Found by** two model testers. A draft that no gateway had let the headers change their order. And a name left the default for a service that had another order, or lacked the default's own header.

**Cause.** Only `init` checked the headers, only against its last run, and only where it also asked for `former_` lines.

**Fix.** The record of key uses holds the headers, and a request's key is sought by each recorded order. A request with none of its service's headers never reaches the ledger. So `init` also refuses a service that would drop a header by default, and prints the line to add.

**Cost.** A retry that is found under another header gets 409 and no replay, since its other headers then differ.

**Tests.** `test_a_draft_that_no_gateway_had_does_not_let_key_headers_change_their_order` and `test_a_name_that_leaves_the_default_service_keeps_its_key_headers`.
