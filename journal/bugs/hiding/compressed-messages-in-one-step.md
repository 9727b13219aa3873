# Compressed gRPC messages were searched in one step

**Found by** a model developer, by reading, while looking for work like [the repeated archive](repeated-archive-takes-a-gateway-out.md). It was not shown on a running gateway.

**Cause.** A compressed message may decode to 16 MiB, and its archives to as much again. All the messages of one read were searched without a pause, and a read can hold a hundred.

**Fix.** A message is decoded, unpacked and masked in bounded steps, which take turns like any others. Its text counts as an archive's memory meanwhile.

**Tests.** `CompressedMessages.*`.
