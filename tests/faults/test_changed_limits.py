"""A `limit` rule keeps its count when its number changes."""
from rig.client import tally
from rig.mesh import Mesh
from rig.shell import require, until


def test_a_limit_keeps_its_count_when_its_number_changes_and_counts_once_in_two_lists():
    mesh = Mesh().up()
    client = mesh.client()

    def judged_refund():
        answer = client.ask("/refund", timeout=30)
        return answer.status in (200, 429) and answer

    def refunds_under(number, words=""):
        mesh.must(f"rules add {words} limit {number} requests path /refund every 1h")
        mesh.must(f"rules add drop requests path /marker-{number}")
        require(until(lambda: client.ask(f"/marker-{number}", timeout=30).status == 403, 60), "the rules did not reach the gateway")
        return tally(until(judged_refund, 60) for _ in range(6))
    assert refunds_under(4) == {"200": 4, "429 rate_limited": 2}
    assert refunds_under(3) == {"429 rate_limited": 6}
    assert refunds_under(8) == {"200": 4, "429 rate_limited": 2}
    refunds_under(20, "--list other")
    assert refunds_under(12) == {"200": 4, "429 rate_limited": 2}
