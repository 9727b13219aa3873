# A range of a protocol buffer showed what the whole body hid

Partly superseded by [Hiding withholds what it cannot search](../../decisions/hiding/hiding-withholds-what-it-cannot-search.md).

**Found by** a model tester. An address before the tag of field 6, which reads as a further digit, left in every range that began past 16 KiB.

**Cause.** The tags were followed from the start of the piece, which lay within a message.

**Fix.** In such a piece, a string is known by the tag and length before it. gRPC's frames are not followed there either.

**Failed try.** Treating the piece as of unknown format: a tag of 10 and a length of 9 read as a line break and a tab.

**Test.** `Bodies.NorAreTheyInARangeThatBeginsWithinAMessage`.
