# A mask spoilt an uncompressed ZIP entry within a gRPC message

**Found by** a model tester. The file arrived under a 200, and failed its checksum.

**Cause.** [The rule for such entries](mask-spoils-a-stored-entry.md) was applied only to bodies without frames.

**Fix.** It now covers both, at the same cost: an address in any later message cuts the stream.

A second model tester found that a stream which named a coding was not searched for archives at all, even in its plain messages. Now only its compressed messages are left out.

**Tests.** `Archives.AreSearchedInThePlainMessagesOfACompressedStream` and `Archives.AreWithheldIfAMaskWouldSpoilAStoredEntryInAMessageOfGrpc`.
