# A gateway stood still while its host changed links or namespaces

**Found by** a model tester, before release. Requests took up to 119 ms beside containers that came and went, against 22 ms in 0.2.0.

**Cause.** Twice a second the main loop listed the host's addresses in order to hide them, and that call waits for a lock of the whole kernel.

**Fix.** A thread of its own makes the call. The disk's thread would not do, since a stalled disk would then leave a new address unhidden.

**Test.** `test_a_gateway_serves_on_while_the_kernel_is_slow_to_list_its_addresses`.
