# A leader with an older config erased a drain

**Found by** a model tester. A controller that had missed a new site led for a few seconds, and the drained site announced again.

**Cause.** Names that the layout lacked were dropped on loading, and that was stored at once.

**Fix.** Their pins and drains are kept by name, and stored again.

**Cost.** A site that was retired while drained is still drained if its name is used again.

**Test.** `HelmTest.ALeaderWithAnOlderConfigKeepsThePinsAndDrainsOfWhatItLacks`.
