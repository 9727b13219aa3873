# Adding to `varying_headers` withheld earlier answers

**Found by** a model tester. An unchanged retry got 409, because its digest now left out a header that the first attempt's had covered.

**Fix.** A request that has some of the service's own varying headers also carries the digests that it would have had before each was listed. A stored answer that fits one of
them goes to it. Those compare more headers, never fewer, so nobody gains an answer that was not theirs.

**Cost.** Up to 15 more digests, and only for such requests. A first attempt from before must still be repeated with the same value: only a hash of it is stored.

**Test.** `test_a_retry_gets_its_answer_after_a_header_is_added_to_varying_headers`.
