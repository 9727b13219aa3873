# UTF-16 was searched only under text types

**Found by** a model tester. It leaked in Excel exports, downloads and WebSocket messages, and beside kana in any type.

**Cause.** Only text types were read wide, and by dropping null bytes, which leaves a kana's high byte as a `0`.

**Fix.** Any bytes that show three wide characters are read by units, in both byte orders. A first version also read the two odd alignments in full;
the seeded test showed that they glue a kana's low byte to the next word, and so masked look-alikes. Now an unaligned string only gets back the one
character that it would lose.

**Cost.** Such a body is searched two to four more times.

**Test.** `Hiding.ReadsWideTextByItsUnits`, `HidingProperty`.
