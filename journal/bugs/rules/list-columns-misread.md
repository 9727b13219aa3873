# Block lists were acknowledged with wrong or missing entries

**Found by** a model tester, with real SYNs after `rules sync`. Each sync exited 0, and lifted or added a block that the file did not ask for.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Below a first row with one address and an empty `End IP`, every range blocked its first address only | The heading counted only if the first row agreed | An empty second cell is one address |
| The same under `IP,CIDR` or a heading in a comment, with mostly /32s | Rows of /32 counted as evidence against networks | They count for neither side, so the file is refused |
| A second address in a row or cell was ignored | Only the first row was checked below headings, and the first column was cut at every separator | Every row is checked. A named column is cut at the table's separator |
| `;2027-01-02;CUSTOMER;ATTACKER` blocked the customer, and a row longer than the first was skipped | `;` before a digit was never a comment, and only the number of cells told a comment from a row | Every such line is weighed alike. Where its width and the place of its addresses disagree, the file is refused |
| With tabs, an empty first cell moved the second column up | Indentation was trimmed in tables too | Only plain lists are trimmed, and the heading chooses the separator |
| `blocked.ip` and `allowed.ip` of a JSON file were merged | Fields went by their last name | They go by their path |
| A cell of two lines behind `;` or `#` lost its row | Quotes were ignored in what might be a comment | A quoted field between two like separators counts there |
| A file with CR line ends and one LF gave one row | One line end was chosen for the whole file | CR, LF and CRLF each end a line, in files of changes too |

**A wrong try.** Sorting JSON fields by their outermost name changed the order of a cloud's ranges, which a test holds. Paths are kept innermost first.

**Cost.** Some files that were read by a guess now need `--column`; the changelog names them. The file is copied once, which was not timed.

**Tests.** `ListFile.ANetworkBelowASingleAddressIsNeverReadAsOneAddress`, `AnotherColumnsAddressIsNeverTaken` and `NoRowIsLostInSilence`.

## What the fix broke

A second model tester gave some 60 files to `rules diff` under 0.2.0 and under the fix.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Under `IP;Network`, the row `;192.0.3.0/24` was skipped | With the entries in the first column, every line behind `;` was a comment | One that holds an address and is no wider than the table is refused |
| `--column 1-3` on two columns, or two tabs before a range's end, gave single addresses | Any missing cell counted as empty | Both are refused |
| Under `IP,Last`, a count of 14 below an empty cell blocked a /14 | The heading alone decided | Then a cell must be an address, or a length that fits its address |
| A last cell of two lines behind `;` was refused | Only a field between two separators counted | The line's end closes it too |
| A first row of 200 kB above 20,000 rows took 18 s | It was split again for each | Its column is kept |
| A list whose entries were all commented out with `;` blocked them all, as in 0.2.0 | It looked like a table with an empty first column | That needs a heading or `--column` |

The tests are `ASecondCellInDoubtIsRefused` and `ALineBehindASemicolonIsNotGuessedAt`. Some files that 0.2.0 read stay refused, with their line or column
named: a table that changes its separator, and a remark that looks like a prefix length.

**Open.** Of 60,000 random spreadsheets with one column of addresses, none was read wrongly and 929 were refused. Those looked at had a `#` in an unquoted cell
before a last cell of two lines, or every row began with `;` and no digit. Both look like comments, and to read them as rows could take a comment for entries,
so no fix was tried. `ARowThatPartlyLooksLikeACommentIsRead` is expected to fail.
