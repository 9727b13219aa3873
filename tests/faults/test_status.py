"""`seawall status` tells the truth about the mesh."""
import time

from rig.mesh import Mesh, Service
from rig.monitors import Dashboard
from rig.shell import require, sh, until


def test_a_gateway_is_not_ready_while_one_service_has_no_application():
    mesh = Mesh(services=[Service(), Service("files", 81, (8081,))]).up()
    page = Dashboard()
    mesh.application().stop()
    require(until(lambda: mesh.metrics("a1")['proxy_application_healthy{application="%s:8080",service="payments"}' % mesh.address["app-a"]] == 0, 20),
            "its death went unseen")
    code, text = mesh.ctl("status --wait 3")
    assert code == 1 and "a1 lacks a healthy application of payments" in text
    assert until(lambda: "Calm" not in page.text("condition"), 10)
    mesh.start_application()
    assert mesh.ctl("status --wait 30").code == 0


def test_status_does_not_believe_a_controller_that_is_cut_off():
    mesh = Mesh(controllers=3).up()
    for other in mesh.nodes()[1:]:
        sh(f"ip route add blackhole {mesh.address[other]}", "c-1")
    time.sleep(10)
    require(until(lambda: mesh.ctl("rules add 192.0.2.0/24").code == 0, 40), "the rest of the mesh does not work")
    text = mesh.must("status")
    assert [line for line in text.splitlines() if line.endswith(" is down")] == ["c-1 is down"]
    assert "no controller leads" not in text
