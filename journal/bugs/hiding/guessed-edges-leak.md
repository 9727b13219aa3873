# A guessed edge let an address out, or spoiled a similar one

Partly superseded by [Hiding withholds what it cannot search](../../decisions/hiding/hiding-withholds-what-it-cannot-search.md).

**Found by** a model tester, before release. Text served as `application/octet-stream`, Thrift's compact protocol and Avro without its type leaked the address.
`10.0.0.145` in Avro was masked where `10.0.0.14` is hidden. Release 0.2.0 had all of these right.

**Cause.** Bytes of no declared format are tried as a protocol buffer, and one control byte made that reading sure. A sure edge just inside an address saves it from its mask.
In Avro, every even digit could be a length.

**Fix.** Without a declared format, an edge saves only the end of a short printable string that stands behind its own length. No length is looked for within a dotted number, and a digit is none if the body ends, or has a null byte, before that length.

**Cost.** In an undeclared protocol buffer, a look-alike is masked if it begins a string whose length is a digit, or ends a long one before a tag that is a digit.
The bytes allow both readings, and hiding comes first.

**A later fix.** Avro writes twice a string's length. Without a declared format, a string of up to 15 bytes is now also read so, if a digit follows it and the plain length would not give a printable string.

**Still open.** If both readings give a string, the bytes do not tell an address from its neighbour. Where a format is not declared, or protocol buffers are delimited by lengths, a digit's byte behind the address can make it read as another. The tester's
fuzzer showed that, before the later fix, in up to 1.5% of such messages, and look-alikes masked in up to 0.5%. The case `before_a_string` of `avro_without_its_type` in tests/faults/test_hiding_gaps.py is expected to fail.

**Test.** `Bodies.BytesThatOnlyResembleAFormatHideNoAddressAndSpoilNoOther`.
