"""No restart, reload or signal takes out a node that works."""
import datetime
import os
import signal
import socket
import time
from pathlib import Path

import pytest
from test_black_holes import announced

from rig.certificates import certificate
from rig.client import Client, tally, tls_context
from rig.mesh import Mesh, Service
from rig.network import link
from rig.payers import Payers
from rig.shell import inside, require, sh, spawn, until


def occupy(host, port, kind=socket.SOCK_STREAM):
    with inside(host):
        taken = socket.socket(type=kind)
    taken.bind(("", port))
    return taken


def lasting_pids(mesh):
    """Without the programs that a node runs for a moment."""
    first = {name: set(mesh.pids(name)) for name in mesh.nodes()}
    time.sleep(2)
    return {name: first[name] & set(mesh.pids(name)) for name in first}


def install(mesh, name, extra):
    mesh.extra = extra
    mesh.init()
    mesh.install(name)


def test_a_restart_onto_a_profile_that_cannot_work_is_refused():
    mesh = Mesh().up()
    client, before = mesh.client_of("a1"), lasting_pids(mesh)

    def is_refused(name, reason):
        code, said = mesh.ctl(f"restart {name}")
        assert code != 0 and reason in said
        return client.ask().status == 200 and before[name] <= set(mesh.pids(name))
    with occupy("s1", 9100), occupy("a1", 9100), occupy("a1", 7500, socket.SOCK_DGRAM):
        for name, extra, reason in [("s1", "[ports]\nsite_http = 9100\n", ":9100"), ("a1", "[ports]\ngateway_http = 9100\n", ":9100"),
                                    ("a1", "[ports]\nmesh = 7500\n", ":7500"), ("a1", '[gateway]\naccess_log = "logs/access.log"\n', "access log")]:
            install(mesh, name, extra)
            assert is_refused(name, reason)
    install(mesh, "a1", "")
    for key in ("damaged", "5e" * 31):
        Path("etc-a1/ledger.key").write_text(key)
        assert is_refused("a1", "ledger.key")


def test_a_gateway_that_starts_without_its_port_and_its_log_serves_and_says_so():
    mesh = Mesh(extra='[gateway]\naccess_log = "logs/access.log"\n')
    mesh.init()
    mesh.router.start()
    with occupy("a1", 7481):
        mesh.start(*mesh.nodes())
        assert until(lambda: mesh.ask(timeout=2).status == 200, 40)
        assert all(lack in str(mesh.local("a1")["lacks"]) for lack in ("port 7481", "access log"))
    os.mkdir("state-a1/logs")
    mesh.reload("a1")
    mesh.await_service()
    assert "seawall_ready 1" in sh("curl -sf http://127.0.0.1:7481/metrics", "a1")
    assert until(Path("state-a1/logs/access.log").read_text, 10)


def test_a_restart_beside_another_xdp_program_keeps_the_other_links():
    mesh = announced(Mesh(sites={"s1": [link(1, prefer=200), link(2)]}))
    Path("other.c").write_text('__attribute__((section("xdp"))) int other(void* frame) { return 2; }')
    sh("clang-19 -target bpf -O2 -c other.c -o other.o")
    sh("ip -force link set up2 xdp object other.o section xdp", "s1")
    require(until(lambda: list(mesh.router.routes()) == [1], 10), "the link was not withdrawn")
    client = mesh.client_of("a1")
    assert mesh.ctl("restart s1").code == 0
    assert list(mesh.router.routes()) == [1] and client.ask().status == 200

    sh("ip -force link set up1 xdp object other.o section xdp", "s1")
    require(until(lambda: not mesh.router.routes(), 10), "the last link was not withdrawn")
    assert mesh.ctl("restart s1").code == 0
    sh("ip link set up1 xdp off; ip link set up2 xdp off", "s1")
    assert until(lambda: len(mesh.router.routes()) == 2, 20) and client.ask().status == 200


def test_a_site_that_is_not_ready_restarts_only_if_the_new_program_can_start():
    mesh = Mesh()
    mesh.init()
    mesh.start("s1")
    before = require(until(lambda: mesh.local("s1").get("bgp"), 20), "the site did not start")["run"]
    Path("etc-s1/mesh.toml").write_text("damaged")
    mesh.processes["s1"].send_signal(signal.SIGUSR2)
    assert until(lambda: mesh.local("s1").get("bgp", {}).get("handover_error"), 20)
    mesh.install("s1")
    mesh.processes["s1"].send_signal(signal.SIGUSR2)
    assert until(lambda: mesh.local("s1").get("bgp", {}).get("run", before) != before, 30)


def test_signals_to_all_of_a_nodes_processes_do_only_what_they_do_to_its_daemon():
    """That is how `systemctl kill` sends them."""
    mesh = Mesh().up()
    before = lasting_pids(mesh)
    with Payers([mesh.client_of("a1") for _ in range(6)], seconds_each=0.5) as payers:
        for name in mesh.nodes():
            mesh.signal_all(name, signal.SIGHUP)
            assert until(lambda: "reloaded" in mesh.log(name), 10)
        mesh.signal_all("c-1", signal.SIGUSR2)
        time.sleep(1)
        assert all(before[name] <= set(mesh.pids(name)) for name in mesh.nodes())
        for name, part in [("a1", "restart"), ("s1", "bgp")]:
            run = mesh.local(name)[part]["run"]
            mesh.signal_all(name, signal.SIGUSR2)
            assert until(lambda: mesh.local(name).get(part, {}).get("run", run) != run and mesh.local(name).get("lacks") == [], 40)
    assert set(tally(payers.answers.values())) == {"200"}


def issue(host="pay.example", begins_in_days=-1):
    """Writes tls.pem and tls.key, signed by certificate("ca")."""
    start = datetime.datetime.now(datetime.timezone.utc) + datetime.timedelta(days=begins_in_days)
    Path("ca.conf").write_text("[ca]\ndefault_ca = own\n[own]\ndatabase = index\nnew_certs_dir = .\nrand_serial = yes\ndefault_md = sha256\n"
                               "policy = any\ncopy_extensions = copy\n[any]\ncommonName = supplied\n")
    sh(f""": > index; openssl req -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN={host} \
               -addext subjectAltName=DNS:{host} -keyout tls.key -out tls.csr
           openssl ca -batch -notext -config ca.conf -cert ca.pem -keyfile ca.key -in tls.csr -out tls.pem -startdate {start:%y%m%d%H%M%SZ} -days 90""")


@pytest.mark.parametrize("mistake, flaw", [({"host": "shop.example"}, "is not for pay.example"), ({"begins_in_days": 1}, "is not valid yet")],
                         ids=["other_host", "not_yet_valid"])
def test_a_good_certificate_is_not_replaced_by_one_that_clients_refuse(mistake, flaw):
    certificate("ca")
    issue()
    mesh = Mesh(services=[Service(port=443, tls="tls", lines='hosts = ["pay.example"]')])
    mesh.client = lambda: Client(port=443, tls=tls_context("ca"))
    mesh.up()
    issue(**mistake)
    for code, said in (mesh.try_reload("a1"), mesh.ctl("restart a1"), mesh.on("a1", "check")):
        assert code != 0 and flaw in said
    assert mesh.ask().label == "200"
    mesh.restart("a1")
    assert until(lambda: flaw in mesh.ctl("status").text, 20)


def assert_reload_keeps_connections(mesh):
    clients = [mesh.client_of("a1") for _ in range(20)]
    mesh.reload("a1")
    time.sleep(2)
    assert tally(client.ask(timeout=30) for client in clients) == {"200": 20}


def test_a_reload_keeps_connections_if_many_services_trust_the_systems_authorities(monkeypatch):
    authority = certificate("app")
    sh("cat /etc/ssl/certs/ca-certificates.crt app.pem > system.pem")
    monkeypatch.setenv("SSL_CERT_FILE", os.path.abspath("system.pem"))
    others = [Service(f"service-{n}", 1000 + n, (8443,), tls="tls") for n in range(60)]
    mesh = Mesh(services=[Service()] + others, own_applications=True,
                extra="".join(f'[gateway.service.{one.name}]\ntls_name = "app"\n' for one in others))
    mesh.start_application()
    Path("nginx.conf").write_text(f"""daemon off; pid nginx.pid; events {{ }} http {{ access_log off; keepalive_timeout 0; server {{
        listen 8443 ssl; ssl_certificate {authority}; ssl_certificate_key {authority.with_suffix(".key")}; return 200; }} }}""")
    spawn("nginx", f"nginx -e stderr -p {Path.cwd()} -c nginx.conf", "app-a")
    require(mesh.up().client(service=60).ask_once().status == 200, "the last service does not work")
    assert_reload_keeps_connections(mesh)

    sh("cp /etc/ssl/certs/ca-certificates.crt system.pem")
    assert_reload_keeps_connections(mesh)
    assert mesh.client(service=60).ask_once().status != 200


def test_a_reload_keeps_connections_if_a_revocation_list_is_long():
    certificate("authority", authority=True)
    sh("cp authority.pem clients.pem")
    mesh = Mesh({"a": ["a1"], "b": ["b1"], "c": ["c1"]},
                services=[Service(), Service("terminals", 443, tls="tls", lines=f'client_ca = "{Path.cwd()}/clients.pem"')]).up()
    Path("ca.conf").write_text("[ca]\ndefault_ca = own\n[own]\ndatabase = index\ndefault_md = sha256\ndefault_crl_days = 7\n")
    sh("""seq -f 'R\t490101000000Z\t260101000000Z,superseded\t4%031.0f\tunknown\t/CN=lost' 700000 > index
          openssl ca -config ca.conf -gencrl -keyfile authority.key -cert authority.pem >> clients.pem""")
    assert_reload_keeps_connections(mesh)
