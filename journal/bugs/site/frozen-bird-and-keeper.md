# BIRD and its keeper, frozen together, were never replaced

**Found by** a model tester. The site had no route, and called itself ready.

**Cause.** BIRD inherited the keeper's end of the channel, so the daemon never saw it close, and SIGTERM does not end a stopped process.

**Fix.** BIRD's input is /dev/null, and the kernel sends it SIGKILL when the keeper dies.

**Cost.** When the keeper dies, neighbours see the connection close without a notification.

**Test.** `test_bird_and_its_keeper_are_replaced_when_both_freeze`.
