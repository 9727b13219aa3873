# A neighbouring byte in CBOR, Avro, Thrift or MessagePack let an address out, or was overwritten

**Found by** a model tester. An address passed when the byte before or after its string read as a digit. Conversely, a harmless `10.0.0.1` before the number 52 was masked with that byte, so the client read 48, with status 200.

**Cause.** These formats are not parsed. `length_prefixes.cpp` guesses their lengths, and doubtful guesses are edited.

**Fix.** It is not fixed yet.

**Test.** `test_an_address_is_hidden_beside_a_byte_that_reads_as_a_digit` and `test_a_record_that_names_another_host_keeps_a_next_field_that_reads_as_a_digit` in `tests/faults/test_unsearched_encodings.py` are expected to fail.
