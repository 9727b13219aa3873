"""How an application says that it did not run a request, and what the operator sees if it does not say so."""
from pathlib import Path

from rig.mesh import Mesh
from rig.shell import require, spawn, until

LIMITER = Path(__file__).parents[2] / "examples/nginx-limiter.conf"
NGINX = """
daemon off; user root; pid pid; error_log stderr crit;
events {}
http { access_log off; client_body_temp_path bodies; proxy_temp_path answers; %s }
"""


def test_the_example_limiter_frees_only_the_keys_that_it_refuses():
    mesh, busy = Mesh(own_applications=True), {"Authorization": "busy"}
    mesh.start_application(port=8081)
    limiter = LIMITER.read_text().replace("127.0.0.1", mesh.address["app-a"]).replace("100r/s", "1r/s")
    Path("nginx.conf").write_text(NGINX % limiter)
    spawn("nginx", "nginx -p . -e stderr -c nginx.conf", "app-a")
    mesh.up()

    limited = next(key for key in map("pay-{}".format, range(200)) if mesh.ask(key=key, headers=busy).label == "429")
    require(mesh.runs(limited) == 0, "the limiter passed it on")
    assert until(lambda: mesh.ask(key=limited, headers=busy).label == "200", 10)
    assert (mesh.ask(key=limited, headers=busy).label, mesh.runs(limited)) == ("200 replay", 1)
    # The application's own 429 may follow a charge.
    assert [mesh.ask("/pay?status=429", "charged", headers={"Authorization": "calm"}).label for _ in range(2)] == ["429", "429 replay"]


def test_status_names_the_remedy_while_a_429_or_503_is_replayed():
    mesh = Mesh().up()
    for status in ("429", "503", "402", "402"):
        mesh.ask(f"/pay?status={status}", status)
    assert not until(lambda: "Seawall-Not-Run" in mesh.must("status"), 3)
    for status in ("429", "503"):
        require(mesh.ask(f"/pay?status={status}", status).status == int(status), "the application gave another answer")
        assert until(lambda: f"a1 replayed a stored {status}" in mesh.must("status"), 10)
        assert mesh.metrics("a1")[f'proxy_futile_retries_total{{status="{status}"}}'] == 1
    assert "Seawall-Not-Run: true" in mesh.must("status --wait 10")
