# More spellings of an address passed

**Found by** model testers. `::ffff:a01:203`, which URL parsers make of a mapped address, was never searched for. And the rules that spare dates
let through names that 0.2.0 had masked: `web-10-1-2-3-1` and `pod-10-1-2-3-443` in a field, `web-2024-10-1-2-3.internal`, and `vip-10-1-2-3`.

**Fix.** The mapped form has a reader. Dashed numbers count as a longer row only if they read as a time, end a file's name, follow a year, or go on
at both ends. A domain behind them outweighs a year before them, unless they read as a time.

**A sibling.** The list of text types had lost `application/json-rpc` and the like, so their links were padded and not pointed at the service.

**Cost.** One more comparison for each 16 bytes; not measured.

**Tests.** Hiding.MasksEveryFormInWhichServersNameThemselves, Hiding.AHostsNameInAFieldMayHaveANumberAtOneEnd, Bodies.LinksArePointedAtTheServiceInEveryKindOfJson.
