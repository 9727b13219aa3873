# A retry ran again after its host name changed both service and address

**Found by** model testers, in four ways. A name left the default and the address changed later. A listed name moved to another address. A name moved between the default and another address. And a gateway missed the step with `former_name` while the address changed.

**Cause.** The ledger related two services only by an equal name or a common endpoint.

**Fix.** [One search](../../decisions/ledger/one-search-for-keys.md) covers every recorded use that could take the request's host, at any address.

**Cost.** See that decision.

**Tests.** In tests/faults/test_edited_services.py: `when_the_address_changes`, `without_former_name_at_a_new_address`, `to_another_address_and_back` and `random_edits`. Also `RandomEdits`.
