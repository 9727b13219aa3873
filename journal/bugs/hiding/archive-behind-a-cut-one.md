# An archive passed behind one that was cut short

**Found by** a model tester.

**How it showed.** A ZIP with a truncated gzip file in it arrived with an address in its next entry.

**Cause.** The decoder read on past the cut, and swallowed the next header.

**Fix.** The search notes the magics that a decoder takes, holds the bytes from there for up to 1 MiB, and goes back if it breaks. What is read again counts against the budget. A first try also went back within a sound nested archive, and withheld a clean one.

**Tests.** In `tests/faults/test_unsearched_encodings.py`, `was_cut_short`; and `Archives.AreFoundBehindOneThatWasCutShort`.
