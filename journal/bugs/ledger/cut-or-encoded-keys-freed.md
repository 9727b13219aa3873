# Keys that an export had cut short or encoded were freed

**Found by** model testers, by reading. A key cut to under 16 characters, or written in hex or with `&amp;`, left no trace.

**Cause.** Short starts were not counted, since `order-1` begins `order-10`.

**Fix.** The longest key that the ledger knows in the file shows how wide its column is at least. A row that is as long and begins a longer lost key is a doubt,
unless it is the only row of a request of its own. Hex, base64 and HTML's references are traces too.

**Test.** `test_a_key_that_is_cut_short_or_respelled_stays_lost`, and two in `lost_keys_test.cpp`.
