# A retry ran again after DNS moved its host away from a default service

**Found by** a model developer and a model tester. It took two default services on one port, or two accounts with an equal key beside a service that lists their host.

**Cause.** Nobody searched a default service that was still there. It was trusted to claim for both, which it does not for another default, nor for a second account.

**Fix.** A service reads the scopes of every default on its port, and only a key for the same host counts. Two defaults read after their own claim has won, so of two attempts at once, one sees the other. Claiming in each other's scopes would make equal keys of different hosts clash.

**Cost.** One look-up for each such default. Between two defaults it is a second round trip.

**Tests.** `between_two_defaults`, and the first two of `test_keys_across_clients.py`.
