# Rows of a spreadsheet were skipped as comments

**Found by** a model tester. In a CSV with semicolons, `;cards;192.0.2.2` has an empty first cell. The sync was acknowledged without that address, and would have lifted its earlier block. So too with a first cell such as `#N/A`.

**Cause.** A line's first character made it a comment, wherever the addresses were.

**Fix.** If the addresses are in a later column, a line that begins with the separator and has one there is a row. One that begins with `#` may as well be a row that was commented out, so the file is refused, unless a space follows.
Such lines above the first plain row are judged once the column is known.

**A bug of that fix,** found by a model tester who gave 32 files to both releases. A row that was commented out by `;` was read a column early: the file was refused, or another column's address was blocked.
Such a row has a cell more than the first, and is now skipped. `; 192.0.2.9` was blocked too; it may be either, and is refused unless the first row also has spaces.

**Cost.** A title, heading or total with an empty first cell is refused if it has a number or a dotted word in the column of addresses, as it is with commas. A CSV whose rows are commented out by a bare `#` needs a space after it. One whose first cells are all empty is still refused, for want of entries.

**Tests.** `ListFile.ARowThatBeginsAsACommentDoesIsNeverSkipped`, `ListFile.ARowThatASemicolonCommentsOutBlocksNothing`.
