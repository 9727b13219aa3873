# A sentence in a binary body let an address through

**Found by** a model tester, before release. Error messages in BSON, tar, strings of C, and protobuf strings that begin with a line feed leaked
the address in 1 to 10 of 250 bodies each. Release 0.2.0 leaked none.

**Cause.** A letter behind a null byte was taken for a sure length, and a leading line feed for a sure tag. Where the false end fell just inside
an address, the address was not masked.

**Fix.** Such edges still divide the search, but are no longer sure, so they cannot save an address from its mask.

A false edge could still cut the hidden address out of a longer one, which was then masked: `10.0.0.147` where `10.0.0.14` is hidden, in 4 of 3,000
bodies. A letter behind a null byte now counts as a length only if the text ends there: not if a null byte comes sooner, or if text runs on that is no tag of Java.

**Cost.** The same bytes can be a real length with a printable byte behind the string. If such a string begins with the address and its length is a digit's code, the address passes.

**Tests.** `Bodies.ASentenceWhoseStartCouldBeALengthHidesTheAddressAnywhere`, `Hiding.AStringOfCIsNotReadAsALengthAndAShorterAddress`, and
`string_of_c` in tests/faults/test_hidden_addresses.py.
