# A command to a new, empty store was confirmed and then lost

**Superseded:** [only an operator founds a store](../../decisions/ledger/founding.md).

**Found by** the developers, by reading. A controller was replaced by mistake, and confirmed `steering freeze` while the gateway was down. It restarted, the former controller returned, and the mode was `auto`.

**Cause.** A command [adopts the new store](stray-founding-empties-the-store.md), but its answer did not wait until a gateway had noted that.

**Fix.** While a gateway is known to hold a former mark, the answer waits until half of the gateways have the adoption on disk. After 3 s it is 503. If fewer than half can be reached, those do, and at least one must:
replacing the others may take a command.

| Option | Outcome |
| --- | --- |
| Adopt before the command runs | Not built. A mistyped command would cost the rules |
| Keep the adoption on the controller's disk | Not built. The former store may return, and confirm rules, while that controller is away |

**Left.** A controller that has heard no gateway since its start confirms the command. Its store sees the same as in a first installation whose controllers start first, where an import must work.
The rule log's hold could tell them apart once a site has been heard, but that was not built. `restarted_alone` is expected to fail.
The command is also lost if only a minority noted it, and all of those are away when the former store returns. Either way, sites give back their drains and pins.

**Cost.** One write at the gateways before the first command's answer. On hold and without any gateway, commands get 503.

**Tests.** `test_a_command_to_an_empty_store_is_refused_or_kept_when_the_former_returns`, `WitnessesTest.AFoundingGivesWayUntilHalfOfTheGatewaysHaveAdoptedIt`.
