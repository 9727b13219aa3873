# Nothing is said of a key until the voters have stored it

**Releases.** Each keyed request shares one `Holds` with all of its attempts, in every scope. An attempt leaves it when it has an outcome, or when
its release is on the disks of a quorum, or of every voter that may have the claim. `Exchange::refuse` and the relay wait for that. So no
caller has to know where a claim was dropped, and the guesses from pings are gone.

The wait is 20 ticks of the owner, which is 2 s. Ticks do not pass while the gateway is paused. Half a second was suggested, but a pause of 1.2 s
at two voters would then turn refusals into conflicts. A gateway that has been cut off for four ticks gives up at once.

**Two promises cannot both hold.** An excess request is to be refused within 2 s, and with its key unused. If the voters stall just as it is
refused, one must yield. The refusal is then up to 2 s later, since a used-up key may need an operator and a late refusal does not.

**A claim that gets no majority.** If it has left and its release cannot, two things are unknown: whether it holds the key, and whether an earlier attempt ran.

| Answer | Verdict |
| --- | --- |
| 503 `ledger_unavailable` | It promises that this attempt has left the key alone, which a partition may have made false. |
| Look the key up at a majority before each claim | It removes the case, but doubles every payment's round trips, and the client must retry either way. |
| 409 `key_held`, saying that an earlier attempt may have run | Chosen. |

The case is also made rarer. A shard that has heard none of a key's voters for 50 ms sends them empty batches, and claims at the first reply. So a gateway that
hears no voter holds no key, and says 503. A paid key is replayed by whichever voter it does hear, if that has the answer. An idle shard pays a round trip to its
nearest voter, usually at its own origin. A busy one, or one with a voter of its own, pays nothing.

**Resolutions** are read back, and not merely confirmed, since a full voter of 0.4.0 confirms updates that it drops.
