# A hung etcd held up a resumption

**Found by** a model tester, who froze one controller's etcd as it started after a power cut. If that was the disk to resume from, the others waited 120 s.
If it was the first to join, it kept etcd's only place for a learner for ever.

**Cause.** Nothing told a hung etcd from one that was reading or copying a large store, and a short deadline would end those again and again.

**Fix.** A working etcd uses CPU, if only for its timers. One that resumes or joins and has used none for 30 of the controller's ticks is killed. Ticks are counted so that a pause of the
whole machine proves nothing, and the number doubles each time, in case it only waited for its disk. One that spins without progress still has the 120 s.

**Tests.** `test_two_controllers_resume_beside_one_whose_etcd_hangs` and `test_a_controller_joins_although_the_etcd_of_the_first_to_try_hangs`.
