"""Faults that fail every payment of one service while every node runs, and what status makes of them."""
import time
from pathlib import Path

from rig.certificates import certificate
from rig.mesh import Mesh, Service
from rig.shell import background, paced, require, sh, until


def first_line(mesh):
    return mesh.must("status").splitlines()[0]


def authority(name, seconds):
    Path("ca.conf").write_text("[ca]\ndefault_ca=own\n[own]\ndatabase=index\nnew_certs_dir=.\nrand_serial=yes\ndefault_md=sha256\n"
                               "policy=any\ncopy_extensions=copy\n[any]\ncommonName=supplied\n")
    end = time.strftime("%y%m%d%H%M%SZ", time.gmtime(time.time() + seconds))
    sh(f": > index; openssl req -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN={name} "
       f"-addext basicConstraints=critical,CA:TRUE -keyout {name}.key -out ca.csr; "
       f"openssl ca -batch -notext -selfsign -config ca.conf -keyfile {name}.key -in ca.csr -out {name}.pem -enddate {end}")
    return Path(f"{name}.pem").resolve()


def test_a_service_whose_client_authorities_have_all_expired_has_an_outage():
    old, both = authority("old", 25), Path("both.pem").resolve()
    both.write_text(old.read_text() + authority("new", 86400).read_text())
    certificate("shop", "old")
    mesh = Mesh(services=[Service("web"), Service(port=443, tls="tls", lines=f'client_ca = "{old}"'),
                          Service("refunds", 444, tls="tls", lines=f'client_ca = "{both}"')]).up()
    assert until(lambda: "the client_ca of payments has expired" in first_line(mesh), 35, 0.5)
    assert mesh.client(identity="shop", service=1).ask_once(key="pay", timeout=2).status == 0
    assert "refunds" not in first_line(mesh)
    assert mesh.ctl("status --wait 2").code == 1


def test_payments_that_hang_show_beside_a_busier_service():
    def browse(client):
        while True:
            client.ask("/", method="GET")
            time.sleep(0.05)
    mesh = Mesh(services=[Service("web", 80, (8081,)), Service(port=81)]).up()
    for _ in range(4):
        background(browse, mesh.client())
    mesh.application().handle = lambda request: time.sleep(60)
    paced(3, 1, lambda n: mesh.client(service=1).ask_once(key=f"pay-{n}", timeout=3))
    assert until(lambda: "3 requests unanswered for over 5 s by payments" in first_line(mesh), 15, 0.5)
    assert "web" not in first_line(mesh)


def test_status_is_not_calm_while_every_payment_is_misdirected():
    def rename(host):
        mesh.services[0].lines = f'hosts = ["{host}"]'
        mesh.init()
        mesh.reload()
    mesh = Mesh(services=[Service(lines='hosts = ["pay.example"]')]).up()
    rename("new.example")
    require(until(lambda: mesh.ask().status == 421, 10), "the old name is still served")
    paced(3, 7, lambda n: mesh.ask(key=f"pay-{n}"))
    line = first_line(mesh)
    rename("pay.example")
    assert until(lambda: mesh.ask(key="pay-0").status == 200, 20, 0.5)
    assert not line.endswith("calm")
    assert mesh.runs("pay-0") == 1


def test_status_is_not_calm_while_a_passthrough_server_hangs_up_on_everyone():
    mesh = Mesh(services=[Service(lines='protocol = "tcp"')]).up()
    mesh.handle_with(lambda request: request.hang_up())
    require(not any(paced(3, 7, lambda n: mesh.ask(key=f"pay-{n}").status)), "a payment was answered")
    assert mesh.runs("pay-0") == 1
    assert not first_line(mesh).endswith("calm")
