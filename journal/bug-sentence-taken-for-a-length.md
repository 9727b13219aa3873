# A sentence in a binary body let an address through

**Found by** a model tester, before release. Error messages in BSON, tar, strings of C, and protobuf strings that begin with a line feed leaked
the address in 1 to 10 of 250 bodies each. Release 0.2.0 leaked none.

**Cause.** A letter behind a null byte was taken for a sure length, and a leading line feed for a sure tag. Where the false end fell just inside
an address, the address was not masked.

**Fix.** Such edges still divide the search, but are no longer sure, so they cannot save an address from its mask.

**Still open.** A false edge can cut the hidden address out of a longer one, which is then masked: `10.0.0.147` where `10.0.0.14` is hidden. It
changed 4 of 3,000 bodies that each held such a neighbour. Without the edge, an address before a real tag would leak, and hiding comes first.

**Tests.** Bodies.ASentenceWhoseStartCouldBeALengthHidesTheAddressAnywhere. Expected to fail, in tests/faults/test_hidden_addresses.py:
`a_longer_address_in_a_string_of_c_is_left_alone`.
