# A gateway that was removed before it was stopped refused requests and stranded keys

**Found by** a model tester: 7 to 20 requests got 409 `key_held`, and two or three keys that never ran stayed lost.

**Cause.** Each reload ended its session at once, while sites still sent it clients.

**Fix.** A controller or gateway whose reload removes a gateway within reach gives it notice, and applies the file 3 s later. The gateway stands aside as in the first stage of a drain: it asks for no clients or guests, and closes connections after their answers.
It goes on serving if nobody else does, and comes back after five minutes, its own reload, or [the sender's change of mind](notice-outlasts-a-wrong-file.md), since the notice may stem from one wrong file.

**Not taken.** Keeping a revoked node's session, which every component would have to bear. Stopping the gateway: its service would start it again. A site gives no notice, since a stolen one could then turn all gateways' clients away.

**Cost.** Such a reload, and so the revocation, takes 3 s longer. A request that outlasts the notice can still lose its outcome, and a connection that is idle all through it is refused or reset later. To wait for such requests would let a stolen gateway put off its own revocation, so `when_its_gateway_is_removed` is expected to fail.

**Test.** `test_removing_a_gateway_with_reloads_first_refuses_nothing`, in two orders.
