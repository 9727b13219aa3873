# An address passed in base64

**Found by** a model tester. Cookies, cursors and JWTs hold URLs and hosts' addresses in base64.

**Cause.** It was not searched.

**Fix.** Every address fills at least one group of four letters, and about one other group in 8,000 decodes to three characters of an address. A word with
such a group is decoded from each of its first four letters and searched like any text. The padded mask is written back in place. Requests are
read the same way, or an echo would test guesses.

**Cost.** A mask spoils a token's signature. The promise on addresses comes first, and `shown_addresses` gives it up for one address. Loopback addresses
are spared, since they reveal nothing. Forms under 7 bytes are too, since random data would hold them. In one run of `bench-hiding` on a busy machine,
plain JSON passed at 390 MB/s against 625 before this and the wider search for IPv6, and a 600 B answer took 5.1 µs against 3.0.

A first idea was to hold back every word that could begin an address. That is a fifth of plain words, which would stall streams of text. So a word waits only once two
characters of an address show, and a stream that is cut just there lets the first one through.

**Later: withheld, and no longer masked.** A masked token arrived with 200 and failed only where it was next used, far from the cause. Withholding only what has a JWT's shape would miss
signed cookies and cursors, whose signature may stand in the same word or in another field. So any address in base64 now withholds the answer, and the code that wrote masks into it is gone.
The cost is that a cookie can take a payment's answer, whose key is then lost and does not run again. And a stored text with such a word withholds every page that shows it.
A first version decided at the address's last letter. Where that letter waited behind a line's end, the earlier ones left, so it now decides at the first.

**Tests.** tests/faults/test_signed_tokens.py, `Hiding.ReadsBase64AtAnyPlaceInItsGroupsAndLines`, `AGuessInBase64LearnsNothing`, and `in_base64` in tests/faults/test_hiding_gaps.py.
