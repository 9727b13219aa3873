# A cut-off gateway refused a request whose key it could not free

**Found by** a model tester, who compared a removed test with its successor. No release had it.

**Cause.** When refusals began to [wait for their release](refusal-outruns-its-release.md), the rule went that a gateway without a majority waits for a slow claim.
So an excess request was refused with its key perhaps held, where it could have been forwarded once the votes came.

**Fix.** The rule is back as in 0.4.0, beside the wait for the release.

**Cost.** Such a request is refused only when its claim ends.

**Test.** `SlowClaim.IsAwaitedByAGatewayThatCouldNotFreeTheKey`, unchanged from 0.4.0.
