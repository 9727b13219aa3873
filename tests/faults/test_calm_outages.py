"""Faults that fail every payment, and that the gateway counts as no harm."""
import time

import pytest

from rig.client import tally
from rig.mesh import Mesh
from rig.network import drop
from rig.shell import paced, require


def pay_and_watch(mesh, **settings):
    """Five payments a second, whose clients wait 3 s. Returns what they got, and the first lines of status from the 8th second on."""
    def pay(n):
        if n >= 40 and n % 5 == 0:
            lines.add(mesh.must("status").splitlines()[0])
        return mesh.ask(key=f"pay-{n}", timeout=3, **settings)
    lines = set()
    return tally(paced(5, 14, pay)), lines


@pytest.mark.parametrize("stalls", ["before_its_head", "behind_its_head"])
def test_status_is_not_calm_while_every_response_stalls(stalls):
    def stall(request):
        request.read_body()
        if not request.key:
            return request.answer()
        if stalls == "behind_its_head":
            request.answer(200, b"", {"Content-Type": "application/json", "Content-Length": 50})
            request.wfile.flush()
        time.sleep(60)
    mesh = Mesh().up()
    mesh.handle_with(stall)
    answers, lines = pay_and_watch(mesh)
    require(answers == {"timeout": 70}, answers)
    assert "trial: calm" not in lines


def test_status_is_not_calm_while_the_provider_drops_long_packets():
    mesh = Mesh().up()
    require(mesh.ask(key="before", body=b"x" * 4000).status == 200, "a payment failed without the fault")
    drop("router", "meta length > 1200", "forward")
    answers, lines = pay_and_watch(mesh, body=b"x" * 4000)
    require(answers == {"timeout": 70}, answers)
    assert "trial: calm" not in lines


@pytest.mark.parametrize("rule", ["limit 1 requests every 1m", "drop 100.64.0.0/10"], ids=["request_limit", "packet_block"])
def test_status_is_not_calm_while_a_rule_stops_every_payment(rule):
    mesh = Mesh().up()
    mesh.must(f"rules add {rule}")
    answers, lines = pay_and_watch(mesh)
    require(answers.get("200", 0) <= 2, answers)
    assert "trial: calm" not in lines
