# Masking broke the framing of Connect and gRPC-Web JSON

**Found by** a model tester. A shorter mask left a message's length wrong, and every later message was unreadable.

**Cause.** Any type with "json" in its name counted as text.

**Fix.** Text is told by how its type ends, and framed types keep lengths. So does any body from the first byte that no text has, whatever its type
says.

**Cost.** None.

**Test.** `Bodies.FramedJsonKeepsItsLengths`, `HidingProperty`.
