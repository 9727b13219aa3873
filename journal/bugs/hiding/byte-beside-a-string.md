# A byte beside a string let an address out, or was overwritten

**Found by** a model tester.

**How it showed.** In CBOR, Avro, Thrift, MessagePack and GIF, a length or a next field read as a digit of the address.

**Cause.** Only lengths of one byte, up to 100, were read, and doubtful readings were edited.

**Fix.** Each declared format has its longer lengths read, and what still reads in two ways is withheld. That can cost a harmless response. The formats are still not parsed.

**Tests.** In `tests/faults/test_unsearched_encodings.py`, `reads_as_a_digit`.
