# Payments were refused for 20 s after full disks were freed

**Found by** a model tester. Two of three origins and two controllers had filled their disks.

**Cause.** A controller that fails to start the store keeps silent for 15 s, so that another may try. Each failed write began that anew, so it ran on after room was made. Voters whose disks had failed need a leader to seat them again.

**Fix.** A silence that began with under 128 MiB free ends as soon as there is so much.

**Test.** `test_keys_are_taken_again_soon_after_room_is_made`.
