# Status said calm while nobody could connect

**Found by** a model tester. With an expired certificate it said calm, or reported a bot attack. With no site announcing it said calm, or blamed full links. `--wait` succeeded in each case.

**Cause.** Status, `--wait` and the dashboard each had a list of known troubles, and took the lack of those for health. A failed handshake counted as an idle connection, and steering counts clients without a route as late.

**Fix.** One function, `judge_mesh`, needs fresh reports of a route in each family, room and a leader, and of no expired certificate. All three use it, and so does the new alert `SeawallClientsCannotConnect`. The command calls it itself, so it also works with older controllers. Failed handshakes are harm once they outnumber requests, which covers a wrong chain or authority too. They do not fail `--wait`, since anybody can cause them.

**Cost.** `--wait` fails while every site is drained. Dashboard notes such as count-only now follow the verdict in place of replacing it.

**Tests.** The first five in tests/faults/test_verdict.py, two of them with the dashboard in Chromium, and `MeshVerdict`.
