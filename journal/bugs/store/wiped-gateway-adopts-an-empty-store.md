# A gateway that had lost its disk made an empty store win

**Superseded:** [only an operator founds a store](../../decisions/ledger/founding.md).

**Found by** a model tester. A controller was replaced by mistake, a gateway lost its disk meanwhile, and the controller came back. Its rules went to `etcd.replaced`, and the log stayed on hold.

**Cause.** A gateway without a [former mark](stray-founding-empties-the-store.md) looked like one that had heard of the adoption.

**Fix.** A gateway notes on its disk that a mark is its first, until a controller says that this founding is adopted. While a present controller holds an earlier founding, such a mark counts as an empty disk,
and the gateway goes back to that founding when its leader asks. So it makes no difference which gateway a controller hears first, or last.

**A wrong first draft,** caught by reading. Giving way took the testimony of a majority, which an empty disk does not give. With two gateways neither store would have yielded. A first mark now counts towards the majority
for giving way, and still not for resuming without a controller.

**Left.** If no gateway knows the former store, nothing speaks for it, and it must be forced. A gateway of 0.2.0 still counts as the adoption. `models/resume.pml` has one founding, where nothing has changed.

**Tests.** `gateway_was_wiped`, with two gateways and three. `KeptMarks.OfAnEmptyDiskGoBack...` and `WitnessesTest.AFoundingGivesWayUntil...`.
