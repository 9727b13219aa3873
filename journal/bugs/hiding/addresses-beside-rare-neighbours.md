# An address passed beside some neighbours

**Found by** a model tester, in four forms.

| Form | Cause | Fix |
| --- | --- | --- |
| In MessagePack, before a number from 48 to 57 | Strings were guessed from the bytes nearby | The format is walked from its start |
| IPv6 as `ADDRESS:6379:failed` | Only one group was dropped from the end | A last group that runs into a word is none |
| Behind `\U0001f525` or `=98` | These were not known as escapes | They are. The second counts only before four digits, or `a=110.0.0.40` would be masked |
| Across a soft line break of quoted-printable | That encoding is not searched | None. The list of formats does not grow, and the manual names the gap |

**Tests.** `Bodies.EveryStringOfMessagePackEndsWhereItsLengthSays`, `Bodies.AnAddressIsFoundBehindAnEscapeAndBeforeFurtherFields`.
