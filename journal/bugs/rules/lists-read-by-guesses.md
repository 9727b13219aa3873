# Lists were misread in eight more ways

**Found by** three model testers.

| File | What happened | Now |
| --- | --- | --- |
| An IPv6 netmask | It ended a range, and blocked the rest of IPv6 | It is a netmask |
| `192.0.0.0` under `end_ip` | It was a netmask, and blocked a quarter of IPv4 | It is a last address |
| A registry's counts of addresses | Each network shrank to one address | Refused, and read with `--column 4-5:count` |
| A length saved as `24.0`, or a netmask in hex | The same | Both are read |
| Two Spamhaus or FireHOL files, joined | The second could be cut unnoticed | Each must be whole |
| JSON with `blocked` in IPv4 and `allowed` in IPv6 | Both were blocked | Two fields count as one only if their names differ just by family |
| Quotes in two `;` comments | They swallowed the entries between | A line within a quoted cell may not look like an entry |
| JSON with an array of `errors` | Its caller's address replaced the list | That field is ignored unless it is named |

**Cause.** Each row decided by itself what its second cell meant, and only the next column was suspected.

**Fix.** `Readings` tries every other column as a length, a last address and a count, and decides once for the file. Rows are counted only to refuse a file. The refusal prints the option for each reading.

**What the property test found.** A lone `/31` in a column without a heading was not suspected. A file of IPv6 lengths and one IPv4 count of 32 has two readings that both fit, and the refusal named only one.

**Still open.** A count of 2 cannot be told from any small number. An error page of another shape, with its caller's address in an array, still passes for a list.

**Cost.** A table with a column of extents is read twice.

**Tests.** `ListReadings.*`.
