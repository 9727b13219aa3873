# Rows of a spreadsheet were skipped as comments

**Found by** a model tester. In a CSV with semicolons, `;cards;192.0.2.2` has an empty first cell. The sync was acknowledged without that address, and would have lifted its earlier block. So too with a first cell such as `#N/A`.

**Cause.** A line's first character made it a comment, wherever the addresses were.

**Fix.** If the addresses are in a later column, a line that begins with the separator and has one there is a row. One that begins with `#` may as well be a row that was commented out, so the file is refused, unless a space follows.
Such lines above the first plain row are judged once the column is known.

**Cost.** A CSV whose rows are commented out by a bare `#` needs a space after it. One whose first cells are all empty is still refused, for want of entries.

**Test.** `ListFile.ARowThatBeginsAsACommentDoesIsNeverSkipped`.
