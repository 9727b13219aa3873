# A blank site stood for an absent gateway

**Found by** a model tester. The controller and one gateway were old, the other gateway was down, and the site had lost its disk. The site then enforced an older version.

**Cause.** Any site's word made up for a missing gateway.

**Fix.** That site must have come with its rules. Status names the nodes that are awaited.

**Cost.** If every site that is up is blank and a gateway is down, nothing is announced until that gateway returns, or until `rules resume`.

**Test.** `only_an_absent_gateway_knows`, which was expected to fail. It waited for the site to get rules, and now waits for the status.
