# A client that paid behind a redirect under a new name is told to use a new key

**Fix.** A request that would get 422 seeks the footprints of its certificate's former names too.

**Test.** `under_a_new_name` in `test_renamed_certificates.py`.
