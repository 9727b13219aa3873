# A reload took out a server that has a process for each connection

**Found by** a model tester. Starman with five workers had 702 of 2,250 clients refused after a reload that changed nothing. uWSGI with one process took a second for every payment. Release 0.2.0 did neither.

**Cause.** [The trial of a server](uwsgi-strands-payments.md) let eight idle connections rest, which took all its processes. It began again at every reload, and only a further request could end it.

**Fix.** One connection is on trial. The worker's sweep ends the trial and closes it. A new pool takes over what the old one has learnt, and the old one closes its idle connections.

**Test.** `Pools.AReloadPutsNoServerOnTrialAgain`.
