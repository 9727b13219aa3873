"""HTTP/2 servers that end a stream on purpose, in the words that they also use after a failure."""
from pathlib import Path

import pytest

from rig.http2 import http2_mesh
from rig.open_bug import excused_if
from rig.shell import require, until

NGINX = """daemon off; pid nginx.pid; error_log stderr; user root; events {}
http { access_log off; client_body_temp_path .; proxy_temp_path .; fastcgi_temp_path .; uwsgi_temp_path .; scgi_temp_path .;
       server { listen 8080 http2; return 200 paid; } }"""
HAPROXY = """defaults
  mode http
  timeout client 600s
frontend shop
  bind :8080 proto h2
  http-request return status 200 content-type text/plain string paid
"""


def first_verdict(mesh, **request):
    """A stall can get a payment refused, so each try has a key of its own."""
    keys = (f"pay-{n}" for n in range(1000))

    def pay():
        answer = mesh.ask(key=next(keys), timeout=60, **request)
        return answer.status in (200, 431, 502) and answer.label
    return require(until(pay, 120), "no payment was let through")


@pytest.mark.open_bug("a server that announces no limit on headers resets the request as it would one that has run")
def test_headers_that_nginx_finds_too_long_get_431():
    Path("nginx.conf").write_text(NGINX)
    label = first_verdict(http2_mesh("sh -c 'exec nginx -p . -c nginx.conf'"), headers={"Cookie": "a=" + "X" * 12_000})
    with excused_if(label == "502 outcome_unknown"):
        assert label == "431 head_too_large"


@pytest.mark.open_bug("CANCEL behind a success is not believed for a long body")
def test_a_success_of_haproxy_for_a_long_body_that_it_does_without_is_kept():
    Path("haproxy.cfg").write_text(HAPROXY)
    label = first_verdict(http2_mesh("sh -c 'exec haproxy -f haproxy.cfg'"), body=bytes(300_000))
    with excused_if(label == "502 outcome_unknown"):
        assert label == "200"
