# An event was held back because its text began like zlib

**Found by** a model tester. Of `event: AUTH` and `data: Zoë`, the client got only the first line.

**Cause.** `H` and a carriage return are a header of zlib. Only ASCII behind one counted as text, so a decoder waited for more.

**Fix.** Valid UTF-8 without control bytes is text.

**Test.** `Bodies.AnEventInUtf8IsNotTakenForZlib`.
