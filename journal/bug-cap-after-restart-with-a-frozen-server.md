# A restart while one of several servers was frozen broke the cap

**Found by** a model tester.

**How it showed.** It was a documented limit. The test for it saw 136 of 100.

**Cause.** The new run barred the frozen server, and sent its whole share to the others. It did not know how many requests the old run had left unread.

**Fix.** That number is kept in a mapped file in the runtime directory, at the price of one store for each change. The next run holds as many permits until every application has answered its probes.

**Cost.** A crash while one server is switched off holds those permits until that server is back or removed.

**Still open.** A reboot loses the file. A frozen *process* of a server that otherwise runs cannot be found once its connections are gone: the test beside this one is expected to fail, with 108 and 121 of 100 in two runs.

**Test.** `test_the_cap_holds_when_a_gateway_restarts_while_one_of_two_servers_is_frozen` in `tests/faults/test_cap.py`.
