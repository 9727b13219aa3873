# A damaged AS map was accepted

**Found by** a model tester. A plain file that was cut in a line replaced 50,000 prefixes with 5,234. A row that began with a spreadsheet's `#N/A` was skipped.

**Cause.** A shortened number still parses, and `#` begins a comment.

**Fix.** A plain file must end with a line break, and the error says so. A spreadsheet's error in the first cell is no comment.

**Cost.** A typed file without a final line break is refused too. Nothing tells the two apart.

**Test.** `test_a_map_that_is_cut_in_a_line_is_refused`, `Relationships.ABadLineIsNamed`.
