# A random id cost a payment its response

**Found by** a model tester. `{"id": "01J9ZK3M7QBCJNGA5T2W8XRV4E"}` got 502, and its retry 409 `key_outcome_lost`.

**Cause.** `BCJNG`, `KLUv_` and `Td6WFo` are the magics of LZ4, zstd and xz in base64, and have only 32 to 36 bits. They counted in the middle of a word,
and the inner search took that place for a file's start, where what cannot be decoded is withheld.

**Fix.** A file in base64 begins only where a word does. Even there, LZ4 needs a valid descriptor with its checksum and a block size that fits,
and xz the checksum of its header. zstd has no checksum, so it needs a valid header and all of its first block, which no short token has.
Whatever does decode is still searched, wherever it stands.

**Cost.** A zstd file with a dictionary passes if it is cut within its first block. A customer who stores a true LZ4 file as a name still withholds the pages that show it,
as the manual says of that format. By calculation, a random document of 300 KB in base64 still passes for such zstd less than once in ten million times.

**Tests.** tests/faults/test_random_ids.py and `ChanceMagics.*`.
