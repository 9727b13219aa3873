# A hung etcd holds up a resumption (open)

A model tester found it by freezing one controller's etcd as it started after a power cut, while the controller itself ran on. If that is the disk to resume from, the other two wait
until it gives up, which is set to 120 s. If it is the first to join, it keeps etcd's only place for a learner, and the others wait until that controller is restarted or stopped.
Before epochs, the same fault cost up to 13 s.

A short limit would end the start or the copy of a large store again and again, so a fix needs a measure of progress.

Test: `test_two_controllers_resume_beside_one_whose_etcd_hangs`, expected to fail.
