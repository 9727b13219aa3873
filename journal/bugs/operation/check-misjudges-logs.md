# `check` misjudges some access logs

**Found by** a model tester. It passed `/dev/stdout` and a folder, with which the gateway cannot start, and failed a log in `/run/seawall`, with which it can.

**Cause.** It asked for permission and did not open the file. Under systemd, standard output is a socket. And the trial has no runtime folder.

**Fix.** A file that exists is opened for appending. A log in the runtime folder is not tried: a trial that named that folder would delete it on ending. There is no cost.

**Test.** `test_check_knows_which_logs_the_unit_can_open`.
