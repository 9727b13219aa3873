# Resets of lost flows passed the limit of answers to one network

**Found by** a model tester. One forged segment, repeated for 7 s, drew 22,725 resets to its source, nearly all in 5 s. A /24 is to get 2,000 answers a second.

**Cause.** The segments that the filter shows the daemon had only a limit for the whole site, which grows with `filter.flows`.

**Fix.** Each is also charged to its /24, as a SYN is.

**Cost.** Forged data can use up a network's first allowance, as forged SYNs can. Its clients then connect with their second SYN.

**Test.** `Strays.DrawOnTheAnswersThatTheirNetworkMayHave`.
