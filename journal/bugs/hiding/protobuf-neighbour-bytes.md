# Protobuf's tags and lengths were read as digits

**Found by** a model tester. An address before field 6 leaked, and a customer's 10.0.0.4 was masked together with the next tag.

**Cause.** Binary bodies were searched with the word boundaries of text.

**Fix.** The strings' edges are found, and each is searched alone. See strings-in-binary-bodies.md.

**Cost.** A binary body with such edges is searched twice.

**Test.** `Bodies.TheTagsAndLengthsOfProtobufAreNoDigits`, `Bodies.NorAreTheLengthsOfOtherFormats`, `HidingProperty`.
