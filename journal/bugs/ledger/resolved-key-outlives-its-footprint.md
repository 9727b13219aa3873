# A certified payment runs again at another default soon after it was resolved

**Fix.** A footprint is named by the digest of the content that the attempt stores, so `resolve` finds and renews it.

**Test.** `test_footprint_expiry.py`.
