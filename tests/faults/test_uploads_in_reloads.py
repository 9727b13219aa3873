"""nginx is reloaded behind `application_http2` while a request is on its way."""
import signal
import time

import pytest

from rig.mesh import Mesh
from rig.network import spread
from rig.shell import require, until
from test_application_deploys import start_nginx, start_node

RETRIES = {"200": "200 replay", "502 outcome_unknown": "409 key_outcome_lost"}


@pytest.mark.parametrize("size", [270_000, 250_000])
def test_a_request_that_crosses_the_goaway_of_a_reload_is_served(size):
    """If a stall delays the GOAWAY, the request has left and is called lost. So this tries until three are served."""
    mesh = Mesh(own_applications=True, extra="[gateway]\nworkers = 1\n[gateway.service.payments]\napplication_http2 = true\n")
    start_node(9000)
    nginx = start_nginx("server { listen 8080 http2; location / { proxy_pass http://127.0.0.1:9000; } }")
    spread(["app-a"], 0.3)
    mesh.up()
    client, labels = mesh.client(), []
    while labels.count("200") < 3:
        assert len(labels) < 8, labels
        key = f"pay-{len(labels)}"
        require(until(lambda: client.ask("/", method="GET", timeout=60).status == 200, 60), "no connection was opened")
        nginx.send_signal(signal.SIGHUP)
        time.sleep(0.1)
        labels.append(client.ask(key=key, body=bytes(size), timeout=60).label)
        if labels[-1] in RETRIES:
            assert until(lambda: client.ask(key=key, body=bytes(size), timeout=60).label == RETRIES[labels[-1]], 60)
