"""Two gateways at two origins stop together, so some ranges of keys have no majority."""
import time

from rig.mesh import Mesh
from rig.shell import now, together


def test_other_ranges_are_served_and_the_rest_are_refused_in_time():
    mesh = Mesh({"a": ["a1", "a2"], "b": ["b1", "b2"], "c": ["c1", "c2"]}).up()
    clients = [mesh.client_of("c1") for _ in range(8)]
    mesh.kill("a1", "b1")
    time.sleep(3)

    def pay(client, key):
        start = now()
        return client.ask(key=key).label, now() - start
    results = sum(together(lambda n: [pay(clients[n], f"pay-{n}-{turn}") for turn in range(12)], range(8)), [])
    labels = [label for label, _ in results]
    assert set(labels) == {"200", "503 ledger_unavailable"} and labels.count("200") > len(labels) / 2
    assert max(took for label, took in results if label != "200") < 2
