# A renamed certificate's retry runs again across a change of `account_header`

**Fix.** A footprint has the key pair alone. It does not count if the request still has its name, since the search by name then tells accounts apart. Under wholly new names, another account with an equal key and body is refused.

**Test.** `key_pair_is_known`.
