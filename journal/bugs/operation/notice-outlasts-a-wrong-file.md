# A gateway stood aside for five minutes after a wrong file was put right

**Found by** a model tester. A controller was reloaded with a profile from before an origin was added, and two seconds later with the right one. `status --wait` passed, and 0 of 40 clients went to that origin.

**Cause.** [A notice](removed-gateway-is-cut-off.md) ended only with time, or with the gateway's own reload.

**Fix.** A node shuts a gateway out 3 s after its notice. So if it answers 10 s or more after, it has taken the notice back, and the gateway drops it.

**The same change** queued reloads behind the first, and emptied the queue only on success or on one of our own errors. After a library's exception, as from a loop of symbolic links, every later reload hung. Any exception now fails the reload with its text.

**Tests.** `test_a_gateway_takes_clients_again_once_a_wrong_file_is_put_right`, `test_a_reload_that_fails_on_the_file_system_blocks_no_later_one`.
