# A `former_` line could go too soon after a move or an upgrade

**Found by** a model tester. A service got a new name and address in one edit, or had been renamed under 0.2.0. Its `former_name` was taken out seconds later, the reload passed, and a retry ran twice.

**Cause.** The record relates entries by name or address. It had no entry with the old scope alone that shared either.

**Fix.** When a service that the record does not know enters with `former_` lines, its former scope is entered alone too, and ages like any other.

Relating entries through one whose scopes overlap was rejected. It does nothing for an upgrade, and a new service that takes the old name would keep the line in place for ever.

**Cost.** A new or upgraded mesh cannot drop a `former_` line in its first retention without `force-keys`. After a move, the count begins at the first gateway's reload and not the last's.

**Tests.** `test_a_former_name_cannot_go_too_soon_after_a_service_has_moved_too`, and two of `KeyRegistrar`.
