"""A server hangs, and is replaced for one of the two services that use it."""
import threading
import time

from rig.client import tally
from rig.mesh import Mesh, Service
from rig.shell import paced, require, together

SETTINGS = '[gateway]\napplication_timeout_s = 3\n[gateway.service.payments]\nmax_in_flight = 8\nhealth_path = "/health"\n'


def test_a_removed_server_keeps_no_places_though_another_service_lists_it():
    mesh = Mesh(services=[Service(), Service("reports", 81, (8080,))], extra=SETTINGS).up()
    mesh.application().handle = lambda request: threading.Event().wait()
    timed_out = tally(together(lambda n: mesh.ask(key=f"stuck-{n}"), range(12)))
    require(timed_out.get("504 application_timeout") == 8, timed_out)
    mesh.services[0].servers = (8081,)
    mesh.init()
    mesh.reload()
    time.sleep(15)
    assert tally(paced(5, 4, lambda n: mesh.ask(key=f"pay-{n}"))) == {"200": 20}
