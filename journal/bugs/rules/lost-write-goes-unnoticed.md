# A lost write went unnoticed

**Found by** a model tester. A controller with an old disk took a write before it heard anyone. One number was acknowledged for two contents, and the site kept the first.

**Cause.** A loss was judged by numbers alone.

**Fix.** See [versions and terms](../../decisions/store/versions-and-terms.md).

**Test.** `LostStoreTest.ALossIsNoticedAlthoughTheNumbersHaveCaughtUp`.
