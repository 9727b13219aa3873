"""Applications that serve only their own name, with a `health_path` and no `health_host`."""
import pytest

from rig.application import pay
from rig.client import Client, tally, tls_context
from rig.mesh import Mesh, Service
from rig.open_bug import excused_if
from rig.shell import background, paced, require, sh, until

CHECKED = '[gateway.service.payments]\nhealth_path = "/health"\n'


def only_its_own_name(otherwise):
    return lambda request: pay(request) if request.headers["Host"] == "pay.example" else request.answer(otherwise)


def test_a_reload_refuses_nobody_when_the_right_name_is_last_in_the_certificate():
    names = ",".join(f"DNS:{name}.example" for name in ["a", "b", "c", "d", "e", "pay"])
    sh("openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=shop -keyout tls.key -out tls.pem "
       f"-addext subjectAltName={names}")
    mesh = Mesh(services=[Service(port=443, tls="tls")], extra=CHECKED)
    mesh.handle_with(only_its_own_name(404))
    background(mesh.up().reload, "a1")
    assert tally(paced(10, 8, lambda _: mesh.ask())) == {"200": 80}


def test_an_application_that_objects_to_every_name_is_healthy_again_after_a_502():
    mesh = Mesh(extra=CHECKED)
    mesh.handle_with(only_its_own_name(400))
    mesh.up().handle_with(lambda request: request.answer(502))
    require(until(lambda: mesh.local("a1")["proxy"]["healthy_applications"] == 0, 20), "it stayed healthy")
    mesh.handle_with(only_its_own_name(400))
    assert until(lambda: mesh.local("a1")["proxy"]["healthy_applications"] == 1 and mesh.ask().status == 200, 20, 0.5)


def test_a_name_that_only_redirects_does_not_hide_a_sick_application():
    sh("openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=shop -keyout tls.key -out tls.pem "
       "-addext subjectAltName=DNS:old.example,DNS:pay.example")
    mesh = Mesh(services=[Service(port=443, tls="tls")], extra=CHECKED)
    checked = []
    mesh.handle_with(lambda request: (only_its_own_name(301)(request), checked.append(request.path)))
    mesh.up()
    require(until(lambda: len(checked) >= 4, 20), "it was not checked")
    mesh.handle_with(lambda request: request.answer(502 if request.headers["Host"] == "pay.example" else 301))
    assert until(lambda: mesh.local("a1")["proxy"]["healthy_applications"] == 0, 12)


def test_an_application_that_redirects_its_check_is_judged_by_that_name_alone():
    sh("openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=shop -keyout tls.key -out tls.pem "
       "-addext subjectAltName=DNS:pay.example,DNS:a.example,DNS:b.example")
    mesh = Mesh(services=[Service(port=443, tls="tls")], extra=CHECKED)

    def serve(status):
        statuses = {"pay.example": status, "a.example": 503, "b.example": 404}
        mesh.handle_with(lambda request: request.answer(statuses.get(request.headers["Host"], 200)))
    serve(302)
    mesh.up()
    assert not until(lambda: "failing its health check" in mesh.log("a1"), 7)
    serve(502)
    assert until(lambda: mesh.local("a1")["proxy"]["healthy_applications"] == 0, 12)


def behind_a_wildcard(handle):
    sh("openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=shop -keyout tls.key -out tls.pem "
       "-addext 'subjectAltName=DNS:*.shop.example'")
    mesh = Mesh(services=[Service(port=443, tls="tls")], extra=CHECKED)
    any_name = tls_context()
    any_name.check_hostname = False
    mesh.client = lambda: Client(port=443, tls=any_name)
    mesh.handle_with(handle)
    return mesh.up()


def is_taken_out(mesh):
    return mesh.local("a1")["proxy"]["healthy_applications"] == 0


@pytest.mark.open_bug("only a client knows a name to check, and the next test's stranger looks the same")
def test_a_sick_application_behind_a_wildcard_certificate_is_taken_out():
    mesh = behind_a_wildcard(only_its_own_name(400))
    mesh.handle_with(lambda request: request.answer(503 if request.headers["Host"] == "pay.example" else 400))
    require(mesh.ask().status == 503, "the application is not sick")
    was_taken_out = until(lambda: is_taken_out(mesh), 12)
    with excused_if(mesh.ask().label == "503"):  # the application's own answer
        assert was_taken_out
    mesh.handle_with(only_its_own_name(400))
    assert until(lambda: mesh.ask().status == 200, 15)


def test_a_stranger_who_asks_for_a_closed_shop_takes_no_application_out():
    statuses = {"pay.example": 503, "open.shop.example": 200}
    mesh = behind_a_wildcard(only_its_own_name(400))
    mesh.handle_with(lambda request: request.answer(statuses.get(request.headers["Host"], 400)))
    require(mesh.ask().status == 503, "the shop is not closed")
    assert not until(lambda: is_taken_out(mesh), 5)
    assert mesh.ask(headers={"Host": "open.shop.example"}).status == 200


def test_a_sick_application_that_serves_all_names_of_a_wildcard_is_taken_out():
    hosts = []

    def serving(status):
        return lambda request: (request.answer(status if request.headers["Host"].endswith(".shop.example") else 400),
                                hosts.append(request.headers["Host"]))
    mesh = behind_a_wildcard(serving(200))
    require(until(lambda: len(hosts) >= 3, 20), "it was not checked")
    mesh.handle_with(serving(503))
    assert until(lambda: is_taken_out(mesh), 12)
    mesh.reload("a1")
    assert not until(lambda: not is_taken_out(mesh), 3)
    mesh.handle_with(serving(200))
    assert until(lambda: not is_taken_out(mesh), 12)


def test_a_sick_application_that_forces_https_is_taken_out():
    def serving(status):
        return lambda request: request.answer(status if request.headers["X-Forwarded-Proto"] == "https" else 301)
    mesh = Mesh(services=[Service(port=443, tls="tls")], extra=CHECKED)
    mesh.handle_with(serving(200))
    mesh.up().handle_with(serving(503))
    require(mesh.ask("/health", method="GET").status == 503, "the application is not sick")
    assert until(lambda: is_taken_out(mesh), 12)


def test_an_application_that_forces_https_stays_in_use_with_a_wrong_health_path():
    mesh = Mesh(services=[Service(port=443, tls="tls")], extra=CHECKED)
    mesh.handle_with(lambda request: request.answer(404 if request.headers["X-Forwarded-Proto"] == "https" else 301))
    mesh.up()
    assert not until(lambda: "failing its health check" in mesh.log("a1"), 6)
