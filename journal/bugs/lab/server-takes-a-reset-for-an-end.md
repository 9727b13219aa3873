# The independent check's server took a reset for an end

**Found by** a model, in `tests/independent/versions/run.py shares 1 220 120` on overloaded cores. The judge said that one passthrough upload had been cut at 77,577 of 200,000 bytes, and had passed as whole.

**Cause.** Node reports an orderly end when data and a reset come together, as they do at a server that wakes from a freeze. It does so on loopback too, with no Seawall.
The judge let the wire decide at the clients, but nothing recorded the wire at the servers.

**Fix.** The check also records FINs and resets at the servers. An end counts as a reset only if a reset reached that port and no FIN did.

**Test.** The same run again had one such upload, and the wire showed a reset. It had no violation in 26,525 acknowledged responses under 35 faults.
In the two runs, 11,136 pairs of streams had the first wholly sent before the second began, and none was overtaken. In a doctored copy of the record, the judge found both a cut upload and overtaken requests.
