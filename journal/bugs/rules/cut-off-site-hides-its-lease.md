# A site that was shut out did not say that it lacked a lease

**Found by** `deployment_guide`, which retires a site and waits for it to say so. No release had this.

**Cause.** The new need, a way to any gateway, took the place of the lease in what a site reports. A site without either named only the gateway.
The test had passed once, probably in the moment between the lease's end and the loss of the gateways.

**Fix.** A site names each need that it lacks. The test is unchanged.

**Cost.** None.
