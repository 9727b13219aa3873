"""A server that works stays in use, whatever befalls its names."""
import socket
import time
from pathlib import Path

import pytest
from test_rolling_upgrade import NEW, MixedMesh

from rig.application import pay
from rig.client import tally
from rig.mesh import Mesh, Service
from rig.names import name_applications
from rig.shell import paced, require, together, until


def test_a_failing_name_server_takes_no_server_away_though_another_source_is_asked_after_it():
    mesh = Mesh()
    names = name_applications(mesh)["a1"]
    Path("nsswitch.conf").write_text("hosts: dns files\n")
    mesh.up()
    names.failing = {socket.AF_INET, socket.AF_INET6}
    assert tally(paced(2, 22, lambda _: mesh.ask())) == {"200": 44}
    require(names.failures, "the name server was not asked")


def test_a_name_server_that_denies_a_name_once_and_then_hangs_takes_no_server_away():
    mesh = Mesh()
    names = name_applications(mesh)["a1"]
    mesh.up()
    names.zone = {}
    require(until(lambda: "cannot resolve" in mesh.log("a1"), 20), "the name was not denied")
    names.delay = 100
    assert tally(paced(2, 17, lambda _: mesh.ask())) == {"200": 34}


@pytest.mark.parametrize("how", ["reload", "crash"])
def test_checks_find_the_new_name_of_an_application_that_refuses_its_old_one(how):
    mesh = Mesh(services=[Service(lines='hosts = ["old.example", "pay.example"]')],
                extra='[gateway.service.payments]\nhealth_path = "/healthz"\n').up()
    mesh.handle_with(lambda request: pay(request) if request.headers["Host"] == "pay.example" else request.answer(400))
    require(until(lambda: "failing its health check" in mesh.log("a1"), 20), "the checks did not use the old name")
    if how == "reload":
        mesh.reload("a1")
    else:
        mesh.kill("a1")
        mesh.start("a1")
    assert until(lambda: mesh.ask(timeout=2).status == 200, 25, 0.5)


def test_an_upgrade_does_not_wait_for_a_name_that_only_another_origin_can_resolve():
    mesh = MixedMesh({"a": ["a1"], "b": ["b1"]})
    names = name_applications(mesh)["a1"]
    answer = names.answer
    names.answer = lambda query, peer: b"\x01b\x08internal" in query or answer(query, peer)
    mesh.up()
    clients = [mesh.client_of("a1") for _ in range(40)]
    mesh.install_program(NEW)
    answers, _ = together(lambda action: action(), [lambda: paced(4, 10, lambda n: clients[n].ask(key=f"pay-{n}", timeout=25)),
                                                    lambda: (time.sleep(1), mesh.must("restart a1"))])
    assert all(mesh.runs(f"pay-{n}") == (answer.status == 200) for n, answer in enumerate(answers))
    pause, statuses = max(answer.took for answer in answers), {answer.status for answer in answers}
    assert pause < 4 and statuses == {200}
