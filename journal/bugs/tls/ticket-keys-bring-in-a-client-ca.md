# A `client_ca` that no reload had accepted came into force within 12 hours

**Found by** a model tester, who put a gateway's clock forward. A staged file's clients were then served, and the real merchant was shut out.

**Cause.** The timer for new ticket keys ran a whole reload of the gateway's setup.

**Fix.** It replaces the keys in the present setup, and reads no file.

**Test.** `new_ticket_keys_bring_no_client_ca`.
