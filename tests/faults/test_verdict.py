"""Status, its --wait, the dashboard and the alerts' metrics agree that all is not well while clients cannot pay."""
import os
import time
from pathlib import Path

from rig.certificates import certificate
from rig.client import Client, tls_context
from rig.mesh import Mesh, Service
from rig.monitors import Dashboard
from rig.network import link
from rig.shell import background, paced, require, sh, spawn, together, until


def first_line(mesh):
    return mesh.must("status").splitlines()[0]


def assert_outage(mesh, page, words, cause):
    assert until(lambda: words in first_line(mesh), 30)
    code, text = mesh.ctl("status --wait 2")
    assert code == 1 and words in text
    assert until(lambda: words in page.text("condition"), 10) and "Calm" not in page.text("condition")
    assert mesh.metrics("c-1")[f'outage{{cause="{cause}"}}'] == 1


def issue(seconds):
    """Writes tls.pem and tls.key, which expire after that long."""
    Path("ca.conf").write_text("[ca]\ndefault_ca = own\n[own]\ndatabase = index\nnew_certs_dir = .\nrand_serial = yes\ndefault_md = sha256\n"
                               "policy = any\ncopy_extensions = copy\n[any]\ncommonName = supplied\n")
    sh(f""": > index; openssl req -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=pay.example \
               -addext subjectAltName=DNS:pay.example -keyout tls.key -out tls.csr
           openssl ca -batch -notext -config ca.conf -cert ca.pem -keyfile ca.key -in tls.csr -out tls.pem \
               -enddate {time.strftime("%y%m%d%H%M%SZ", time.gmtime(time.time() + seconds))}""")


def test_an_expired_certificate_is_an_outage_and_no_attack():
    certificate("ca")
    issue(86400)
    mesh = Mesh(services=[Service(port=443, tls="tls")])
    mesh.client = lambda: Client(port=443, tls=tls_context("ca"))
    mesh.up()
    page = Dashboard()
    issue(8)
    mesh.reload("a1")
    background(paced, 20, 60, lambda _: mesh.ask(timeout=2))
    assert_outage(mesh, page, "the certificate of payments has expired", "certificate")
    assert not until(lambda: "Bot" in first_line(mesh) or mesh.json("attacks")["attacks"], 8, 1)


def test_status_is_not_calm_while_clients_distrust_the_certificate():
    mesh = Mesh(services=[Service(port=443, tls="tls")]).up()
    certificate("other")
    background(paced, 3, 60, lambda _: mesh.client(tls=tls_context("other")).ask_once(timeout=2))
    assert until(lambda: "TLS handshakes a second fail" in first_line(mesh), 20)


def test_a_mesh_whose_only_remaining_site_is_drained_is_an_outage():
    mesh = Mesh(sites={"s1": [link(1)], "s2": [link(2)]}).up()
    page = Dashboard()
    mesh.must("drain s1")
    mesh.kill("s2")
    del mesh.sites["s2"]
    mesh.init()
    mesh.reload()
    require(until(lambda: not mesh.router.routes(), 30), "a route is left")
    assert_outage(mesh, page, "no site announces", "routes")
    mesh.must("undrain s1")
    assert mesh.ctl("status --wait 60").code == 0


def test_status_does_not_blame_full_links_when_the_bgp_sessions_are_down():
    mesh = Mesh().up()
    mesh.pay([f"pay-{n}" for n in range(400)], "/pay?delay=0.2")
    mesh.router.birdc("disable l1")
    assert not until(lambda: "full links" in first_line(mesh), 10, 0.5)
    assert "no site announces" in first_line(mesh)


def test_status_is_not_calm_while_every_response_is_cut():
    def cut_response(request):
        request.read_body()
        request.answer(200, None)
        request.chunk(b'{"paid":')
        time.sleep(0.3)
        request.hang_up()
    mesh = Mesh().up()
    mesh.handle_with(cut_response)
    background(paced, 20, 60, lambda n: mesh.ask(key=f"pay-{n}"))
    assert until(lambda: "requests to payments failed" in first_line(mesh), 20)


def test_a_rule_can_be_added_once_waiting_ends_after_a_controller_is_replaced():
    mesh = Mesh(controllers=2).up()
    old = next(name for name in mesh.controllers if name != mesh.leader())
    mesh.stop(old)
    mesh.controllers.remove(old)
    mesh.init()
    mesh.reload()
    mesh.must("status --wait 120")
    began = time.monotonic()
    assert mesh.ctl("rules add drop 100.80.0.1").code == 0
    assert time.monotonic() - began < 6


def test_a_service_whose_application_has_no_address_has_a_metric_to_alert_on():
    mesh = Mesh().up()
    metric = 'proxy_healthy_applications{service="payments"}'
    assert mesh.metrics("a1").get(metric) == 1
    mesh.edit = lambda text: text.replace(f"{mesh.address['app-a']}:8080", "pay.invalid:8080")
    mesh.init()
    mesh.reload()
    assert until(lambda: mesh.metrics("a1")[metric] == 0, 40)


def test_status_follows_a_gateway_with_many_servers_that_close_their_connections():
    """They are nginx, since their 576 health checks a second are too many for the rig's own server."""
    servers = tuple(range(8000, 8036))
    mesh = Mesh(services=[Service(f"service-{n}", 1000 + n, servers) for n in range(16)], own_applications=True,
                extra="[gateway]\nworkers = 1\n")
    listens = "".join(f"listen {port};" for port in servers)
    Path("nginx.conf").write_text("daemon off; master_process off; pid pid; events { worker_connections 4096; } http { access_log off;"
                                  f"client_body_temp_path bodies; keepalive_timeout 0; server {{ {listens} return 200 ok; }} }}")
    nginx = spawn("nginx", "nginx -p . -e stderr -c nginx.conf", "app-a")
    mesh.up()

    def has_tried_all():
        together(lambda service: [mesh.client(service=service).ask_once() for _ in servers], range(16))
        return sum(name.startswith("proxy_application_reusable") for name in mesh.metrics("a1")) == 16 * len(servers)
    require(until(has_tried_all, 120), "some servers were not tried")
    assert "556 more" in mesh.ctl("status --wait 30").text
    nginx.kill()
    assert until(lambda: "a healthy application" in mesh.must("status"), 30)


def test_the_operator_is_told_when_the_access_logs_disk_is_full():
    sh("mkdir logs; mount -t tmpfs -o size=64k tmpfs logs")
    mesh = Mesh(extra=f'[gateway]\naccess_log = "{os.getcwd()}/logs/access.log"\n').up()
    mesh.pay(f"order-{n}" for n in range(400))
    assert until(lambda: "a1: its access log has lost" in mesh.must("status"), 20)
    assert "a1 may have more" in mesh.ctl("trace --key order-399").text
    assert "the access log is losing lines" in mesh.log("a1")
    sh("mount -o remount,size=8m logs")
    require(mesh.ask(key="late").status == 200, "the payment failed")
    assert until(lambda: "answered" in mesh.ctl("trace --key late").text, 20)
