# Reading block lists as they are published

| Fault | Cause | Now |
| --- | --- | --- |
| 42 of 146 real FireHOL sets were "cut short" | We compared the header's count of subnets with the lines, but it need not count touching subnets apart | The header's count of unique addresses, which was right in all 146 |
| `192.0.2.0  192.0.2.255  24` blocked one address | Our own error advised `--column 1` | A range |
| A cloud's ranges were "cut short" | Every JSON file was taken for Spamhaus's | The addresses in its arrays |
| A million brackets crashed the command | The JSON library parses without recursion, but copies and prints with it | 64 levels at most. A dotted TOML key crashed `init` in the same way |

## Two columns

Two addresses in a row may be a range, or a victim and an attacker. A number after an address may be a prefix length, or a count of reports.
A wrong guess either blocks a third of the internet or blocks almost nothing, both in silence.

| Option | Why not, or why |
| --- | --- |
| Always ask | DShield's well-known list would need a flag, and the old flag would go on giving one address |
| A range whenever the second is not lower | True of half the rows of a firewall's log |
| A range if the headings say so, or the first row is exactly one network | Chosen. Two unrelated addresses do that about once in 10⁹ |

A bare number is never trusted that way, since one address in 256 passes for a /24. If most rows look like networks, we stop and name both spellings of the flag.

## JSON

A table of each cloud's field names would age. Taking every address in the document is worse: an error page such as
`{"error": "rate limited", "ip": "192.0.2.1"}` would replace a list by the operator's own address. So only addresses inside arrays count, and two fields
with one family need a choice. The library's hook for limiting depth rescans an array after each object, so a plain count of brackets comes first.

## Explaining a packet

`explain` knew only the rules, and said that UDP passes. Rather than restate the filter's first stage, it now builds the packet and runs that stage on it.
