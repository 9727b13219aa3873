# A controller that had run alone emptied the store

**Superseded:** [only an operator founds a store](../../decisions/ledger/founding.md).

**Found by** a model tester. To move a lone controller, the operator first wrote the new one in place of the old, started it, and then put both in `mesh.toml`. The old one dropped the only copy of the rules.

**Cause.** The new one had founded an empty store, and a later founding outranked all.

**Fix.** The gateways decide. A founding that is not forced, and is later than any that they have witnessed, is stray while a present controller holds the witnessed store. The others
treat its controllers as absent, and those give way once they have the gateways' testimony. A controller that has just started gives the gateways 3 s to answer.

Another tester found two holes in that. A stray that was reloaded while it led gave the gateways its mark at first contact. A leader now hears a gateway's mark first, and gives way even while it serves.
That alone left nodes that had heard its term deaf to the real leader, in two runs of four. So a controller that joins tells its last term, and the leader takes a higher one.
And a forced store counted as unforced from its next resumption on. Its epochs now remember the forcing.

If the gateways have witnessed the empty store, it cannot be told from one that was founded after a real loss, and it wins. So a controller no longer deletes the data of another founding.
It keeps the last in `etcd.replaced`, from which the operator can force it.

**Not built.** Founding only once a gateway answers would stop a mesh that is started controllers first. Ranking an unwitnessed founding lowest after a restart would make every disk forget its promise at once.

**The witnessed case** came last. An empty store goes on hold, and there it confirms only drains, imports and changes of the ledger's voters. Until it has done one of those, or has left the hold, nobody would miss it.
So gateways keep their last mark of the former store beside the new one, until a controller says that the new founding is adopted. While a present controller holds the former store, that mark counts, and the empty store is a stray like any other.

Rule writes that were stored on hold, and so never acknowledged, go with it to `etcd.replaced`. Withholding the new store's marks until then was worked through, and not built: its writes would stall whenever a controller was away.

**A bug of that fix,** found by a model tester. A gateway that is new, or has lost its disk, has no former mark. If it then went down, the new controller remembered its answer and stayed, while the returning one heard only
the others and waited for it to give way. Such an answer now counts as the adoption, and is passed on to every gateway. That let the empty store win, as it still does with a gateway of 0.2.0, until [a gateway could say that its mark is its first](wiped-gateway-adopts-an-empty-store.md).

**Left.** Once both stores have confirmed commands, either choice loses some. The later wins, the rules stay on hold, and no site lifts one. A command's answer [waits for the adoption](command-lost-with-an-empty-store.md).

**Cost.** One more copy of the store after a forcing or a new founding, until it is deleted or a join needs the room. `models/resume.pml` has one founding, and so does not check this.

**Tests.** tests/faults/test_store_disks.py: `first_ran_by_themselves`, `still_runs_by_itself`, `no_gateway_witnessed` and `replaced_by_mistake`, which plays both outcomes.
