# A site's restart was booked as a flap

**Found by** a model tester. Each `seawall restart` added 1,000 and 2,000 points to every link, which barred withdrawals for 15 minutes.

**Cause.** The successor reported before it had a lease or had heard of its sessions. A reload also forgot the sessions until the keeper's next
report.

**Fix.** A successor reports nothing until it has the traffic and knows its sessions, and announces what it inherited until the leader speaks. The
leader takes an understudy as a sign of life. A reload keeps what is known of each session. A flag in the report was passed over, since an older
leader would ignore it.

**Test.** `test_restarts_and_a_new_link_earn_no_flap_penalty`, `Announcing.AReloadForgetsNoSession`.
