"""nginx is reloaded behind `application_http2` while a request is on its way."""
import signal
import time

import pytest

from rig.mesh import Mesh
from rig.network import spread
from rig.shell import require
from test_application_deploys import start_nginx, start_node


@pytest.mark.parametrize("size", [270_000, 250_000])
def test_a_request_that_crosses_the_goaway_of_a_reload_is_served(size):
    mesh = Mesh(own_applications=True, extra="[gateway]\nworkers = 1\n[gateway.service.payments]\napplication_http2 = true\n")
    start_node(9000)
    nginx = start_nginx("server { listen 8080 http2; location / { proxy_pass http://127.0.0.1:9000; } }")
    mesh.up()
    spread(["app-a"], 0.3)
    client, labels = mesh.client(), []
    for n in range(3):
        require(client.ask("/", method="GET").status == 200, "no connection was opened")
        nginx.send_signal(signal.SIGHUP)
        time.sleep(0.1)
        labels.append(client.ask(key=f"pay-{n}", body=bytes(size)).label)
        assert client.ask(key=f"pay-{n}", body=bytes(size)).label == ("200 replay" if labels[-1] == "200" else "200")
    assert labels == ["200"] * 3
