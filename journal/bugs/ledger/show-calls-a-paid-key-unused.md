# `ledger show` called a paid key unused

**Found by** a model tester, for a name that had just moved, and for a SPIFFE ID whose certificate also had a subject.

**Cause.** The command had a search of its own, which covered fewer scopes than a retry's. And an ID without its subject is another account.

**Fix.** `show` and `resolve` use the claim's search. A key found only under another service is resolved only if its host is known to be the named service's, and `--host` says so where no list does. A bare SPIFFE ID that holds nothing gets an error that asks for the subject.

**Cost.** `show` never says `unused` for a SPIFFE ID without a subject.

**Tests.** `test_show_and_resolve_follow_a_name_that_has_moved_and_spare_other_names` and `test_show_does_not_call_a_key_unused_for_want_of_the_certificates_subject`.
