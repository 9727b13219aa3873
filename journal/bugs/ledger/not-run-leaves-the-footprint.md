# After `not-run`, a retry under a renewed certificate was told that it had run

**Found by** a model tester. The certificate kept its name and gained one that sorts before it. The command reported the key unused, and the retry got 409 `key_answer_withheld`.

**Cause.** Resolving frees the claim but not its footprint, which names only the certificate's first name.

**Fix.** A footprint names the key that its request claimed, and counts only while another request holds that key.

**Test.** `further_name` in `test_footprints.py`.
