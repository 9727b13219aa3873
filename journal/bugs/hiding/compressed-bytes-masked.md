# Compressed bytes were masked as text

**Found by** a model tester. A clean zstd CSV whose literals spelled the address was silently changed under a 200.

**Cause.** At the end of the text, all input since the last passed seam went through the plain masker.

**Fix.** What was decoded and found clean passes untouched. Only bytes behind the stream, or a body that was never in its coding, are masked as text.

**Cost.** None.

**Test.** `Bodies.CodedBytesThatSpellTheAddressAreLeftAlone`, `HidingProperty`.
