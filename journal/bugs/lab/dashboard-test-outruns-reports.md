# The dashboard's test could finish before a site had reported twice

**Found by** a model tester, once, on two full cores: "the dashboard lacks >unknown_flow<".

**Cause,** by reading; it has not been seen again. A rate needs two reports, and the browser runs on virtual time, so nothing made it wait for them.

**Fix.** The test loads the page until it shows a rate, ten times at most. It asserts what it did.
