# Finding strings in binary bodies

In protobuf, the tags of fields 6 and 7 and the lengths 48 to 57 are the bytes of digits. `10.0.0.4` before such a tag reads as `10.0.0.40`,
and `10.0.0.40` reads as `10.0.0.402`. One must stay and the other must go, and the bytes nearby are the same.

| Option | Fault |
| --- | --- |
| Match the address's bytes anywhere | Masks 110.0.0.40, and destroys tags |
| Trust a length byte just before the address | Misses `failed at 10.0.0.40`. A tab or a line feed in a CSV is a length too |
| Walk back to any byte that fits as a length | In a long sentence about one place in eight has such a byte, so addresses leak |
| Buffer and parse each message | Stalls streams, and needs a limit |
| Parse as the bytes pass. **Kept** | Without a schema, a string may parse as a message |

That last fault is met twice. An edge is *sure* only once a tag or length of its level has been a byte that text lacks. And the body is searched
whole as well as between edges: an address found whole is dropped only if a sure edge parts its first character or its last two from it. A
mistaken edge thus leaks only if it is sure and falls on exactly those places.

Other formats have no tags to follow, so only the one or two bytes before a string of up to 100 bytes are read. The short forms of MessagePack,
CBOR and Avro look like text or noise too often, and count only under their own types. At first these guesses were also made inside protobuf
of an unknown type, where a number's last byte passed for a length and split addresses; fresh seeds of the property test showed it.

With the other fixes of its time, this took `bench-hiding` on plain JSON from 1,982 to 1,380 MB/s, and a 600 B answer from 0.74 to 1.10 µs
(one run each, on a busy machine). Most of that is the look for binary bytes and the reading of each address's neighbours.
