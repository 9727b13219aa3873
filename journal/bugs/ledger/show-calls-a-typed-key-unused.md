# `ledger show` called a paid key unused

**Found by** a model tester, with a key that ended in a carriage return or a space, and with `--account` at a service that has none.

**Cause.** The words were hashed as typed, which named another key.

**Fix.** A line's end is dropped from the key, and white space from the ends of the account. A key with a space at an end is refused unless it is in double quotes, where a client can have one too. So is an account that the service cannot have.

The same went for an account of several headers in another case or order, or without their names, and for a subject as OpenSSL prints it by default. The first two are now put right, and the others refused.
Beside account headers a certificate may have no subject, so there a lone value still passes.

**Tests.** `test_resolve_takes_effect_or_fails`, `test_show_takes_an_account_as_a_request_has_it_or_refuses`.
