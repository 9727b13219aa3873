# A controller whose disk hung passed for serving

**Found by** a model tester, who froze a follower's file system. `seawall status` showed nothing wrong. After a second controller restarted, the two healthy ones never resumed.

**Cause.** An etcd that is stuck in a write still answers with its last leader, and nobody resumes while anyone serves.

**Fix.** Each controller makes a quorum read once a second, and does not serve while none has been answered for 10 s. Comparing committed positions would have cost nothing, but misses a disk that hangs just as the quorum goes.

**Cost.** Those reads. A follower that is over 10 s behind now says `catching up`.

**Test.** `test_two_controllers_resume_beside_one_whose_disk_hangs`.
