# One bad bit at a gateway put the rule log on hold

**Found by** reading. One gateway's word is enough to show that the store has lost rules, and its file `rules-version` had no checksum. With one bit of the term flipped, a whole store went on hold.

**Fix.** The line ends in a checksum, which also covers the mesh's authority. A line that fails it is ignored, like an empty disk. A bare number is from 0.2.0, and is rewritten once the gateway has that version again.

**Test.** `test_a_bad_bit_in_a_gateways_note_of_the_version_stops_no_write`.
