# A site announced on after its filter was taken off

**Found by** a model tester. After `ip link set IF xdp off` nothing was answered, and `status --wait` passed.

**Cause.** The daemon trusted its memory of attaching.

**Fix.** It asks the kernel each second, and puts the filter back. Where it cannot, it withdraws from that interface's neighbours and says so. The
question is asked on a thread, since it takes the kernel's routing lock.

**Cost.** One netlink query a second for each uplink.

**Test.** `test_a_filter_that_is_taken_off_is_put_back`, `test_a_link_with_another_xdp_program_is_withdrawn_until_that_goes`.
