# Each change of leader made expiry up to 5 s late

**Found by** a model tester: a rule for 12 s lasted 21 s of leadership through two restarts.

**Cause.** An idle leader stored its clock every 5 s, in whole seconds.

**Fix.** While a rule can expire it stores each second, with the time of day at which that began. The next leader adds what has passed since, up to one second.
So no rule ends early in real time, and none late in the leaders' time.

**Test.** `test_a_change_of_leader_does_not_make_expiry_late`. **Cost.** One small write a second.
