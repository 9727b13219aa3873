# A dead site kept its route if its neighbour offered a hold time of 0

**Found by** a model tester.

**How it showed.** Status was calm. 40 s after the site died behind a live link, its route stood and every client timed out.

**Cause.** BGP takes the lower of the two hold times, and 0 turns the timer off.

**Fix.** The keeper adds `min hold time 3` if its BIRD can parse it, and the session's detail then says "Unacceptable hold time".
The daemon does not write the option, because a change would restart every session of the BIRD that `seawall restart` keeps running. So an upgraded site gets it when it is next stopped and started.

**Cost.** Such a session stays down until its router is changed, even with BFD. BIRD does not wait for BFD before it announces, so that setting proves nothing.

**Test.** `Announcing.RefusesANeighbourThatWouldNeverNoticeItsDeath`.
