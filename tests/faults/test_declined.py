"""How an application says that it did not run a request, and what the operator sees if it does not say so."""
from pathlib import Path

from rig.application import pay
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


def test_a_client_cannot_free_its_key_through_an_application_that_echoes_headers():
    def echo(request):
        request.read_body()
        request.answer(200, b"", {name.replace("_", "-"): value for name, value in request.headers.items() if name != "Content-Length"})
    mesh = Mesh().up()
    mesh.handle_with(echo)
    for name in ("Seawall-Not-Run", "seawall_not_run"):
        assert [mesh.ask(key=name, headers={name: "true"}).label for _ in range(2)] == ["200", "200 replay"]


def test_the_header_frees_only_its_own_step_behind_a_redirect_and_over_a_detour():
    mesh = Mesh({"a": ["a1"], "b": ["b1"], "c": ["c1"]}).up()
    client = mesh.client_of("a1")
    mesh.application("a").stop()
    require(until(lambda: client.ask().status == 200, 10), "no request takes a detour")
    for value, retry in {"true": "200", "TRUE, 1": "200", "true, false": "429 replay", '"true"': "429 replay", "2": "429 replay"}.items():
        require(client.ask("/old?status=307", value + "!").status == 307, "no redirect came")
        mesh.handle_with(lambda request: (request.read_body(), request.answer(429 if request.key else 200, b"", {"Seawall-Not-Run": value})))
        assert client.ask(key=value + "!").label == "429"
        mesh.handle_with(pay)
        assert client.ask("/old?status=307", value + "!").label == "307 replay"
        assert until(lambda: client.ask(key=value + "!").label == retry, 5), value
        assert mesh.runs(value + "!") == (3 if retry == "200" else 2)
