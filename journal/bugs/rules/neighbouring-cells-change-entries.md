# The fixes to list files misread or refused files that 0.4.0 read rightly

**Found by** a model tester, who gave 31 files to `rules diff` under both programs. None of this was released.

| File | What happened | Fix |
| --- | --- | --- |
| JSON of hosts, each with the `prefix_length` or `netmask` of its network | `11.1.2.3` blocked its /16, even with `--column ip`. With `"mask": 4` it blocked `0.0.0.0/4`. | A length counts only if every entry is its network's first address. |
| A log with one `length` of 28, or one path `/1` | It was refused. | The rows vote, and most of them must look like networks. |
| A quoted list of addresses in a table with semicolons or tabs | An address within the quotes was blocked, and not the row's own. | A quote opens after any separator. |
| A comment below the heading that holds the column's name | Another column was blocked. | A plain heading wins. |
| A row with no entry, and a note such as `whois:FIRST - LAST` | The note's range was blocked. | Only a plain list has labels with separators. |
| Networks under `ip_from,ip_to`, `network,broadcast` and the like | They were refused. | Those headings are known. Each row must still span one network. |

**Cause.** Each of the earlier fixes drew its conclusion from one row or cell.

**Still refused.** Ranges without a heading that are not all single networks need `--column 1-2`, and a title with an address needs a `#`. The messages say so.

**Tests.** `ListCells.*` in tests/rules/list_cells_test.cpp.
