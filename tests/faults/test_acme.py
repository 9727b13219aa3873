"""The manual's ACME recipe, with a real client and authority."""
import json
import os
from pathlib import Path

from rig.certificates import certificate
from rig.mesh import Mesh, Service
from rig.network import SERVICE
from rig.shell import SOURCE, require, run, sh, spawn, until

LIFE_S = 60
DNS_PROVIDER = """#!/bin/sh
[ "$1" != present ] || curl -sf -d "{\\"host\\": \\"$2\\", \\"value\\": \\"$3\\"}" 127.0.0.1:8055/set-txt
"""
# The rig's hosts share one file system, so this gives a command that host's own folders.
SSH = """#!/bin/bash
[ ! -e "unreachable-$1" ] || exit 255
command=${2//\\/etc\\/seawall/$PWD/etc-$1}
command=${command/-g seawall/}
exec ip netns exec "$1" sh -c "${command/seawall reload/$(cat "command-$1") reload}"
"""


def start_authority():
    sh("openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=acme -addext subjectAltName=IP:127.0.0.1 -keyout acme.key -out acme.pem")
    Path("pebble.json").write_text(json.dumps({"pebble": {
        "listenAddress": "127.0.0.1:14000", "managementListenAddress": "127.0.0.1:15000", "certificate": "acme.pem",
        "privateKey": "acme.key", "certificateValidityPeriod": LIFE_S}}))
    spawn("dns", "pebble-challtestsrv -dns01 127.0.0.1:8053 -management 127.0.0.1:8055 -http01 '' -https01 '' -tlsalpn01 ''")
    spawn("pebble", "env PEBBLE_VA_NOSLEEP=1 PEBBLE_WFE_NONCEREJECT=0 pebble -config pebble.json -dnsserver 127.0.0.1:8053")
    require(until(lambda: run("curl -sf --cacert acme.pem -o root.pem https://127.0.0.1:15000/roots/0").code == 0, 30), "no authority")


def renew():
    return run(f"PATH=$PWD/bin:$PATH LEGO_CA_CERTIFICATES=acme.pem EXEC_PATH=bin/dns EXEC_POLLING_INTERVAL=1 "
               f"{SOURCE}/examples/renew-certificate payments pay.example 'a1 b1' --email ops@pay.example --dns exec "
               "--server https://127.0.0.1:14000/dir --dns.resolvers 127.0.0.1:8053 --dns.disable-cp")


def serials(mesh):
    return [mesh.local(name)["certificates"]["payments"]["serial"] for name in ("a1", "b1")]


def test_a_short_lived_certificate_is_renewed_and_status_notices_a_gateway_that_missed_it():
    start_authority()
    mesh = Mesh({"a": ["a1"], "b": ["b1"]}, services=[Service(port=443, lines='certificate = "tls/payments.pem"\nkey = "tls/payments.pem"')])
    os.mkdir("bin")
    for name, text in (("ssh", SSH), ("dns", DNS_PROVIDER)):
        Path("bin", name).write_text(text)
        os.chmod(f"bin/{name}", 0o755)
    certificate("first")
    mesh.init()
    for name in mesh.gateways():
        mesh.install(name)
        sh(f"mkdir etc-{name}/tls; cat first.pem first.key > etc-{name}/tls/payments.pem")
        Path(f"command-{name}").write_text(mesh.command(name))
    mesh.router.start()
    mesh.start(*mesh.nodes())
    mesh.await_ready()

    def is_trusted():
        return run(f"curl -sf -m 5 --cacert root.pem --resolve pay.example:443:{SERVICE} https://pay.example/", "client").code == 0

    code, text = renew()
    assert code == 0, text
    issued = sh("openssl x509 -in .lego/certificates/payments.crt -noout -serial").removeprefix("serial=")
    assert serials(mesh) == [issued, issued] and until(is_trusted, 20)
    assert until(lambda: "CERTIFICATE" not in mesh.must("status"), 10)
    assert renew().code == 0 and serials(mesh) == [issued, issued]

    assert until(lambda: "overdue for renewal" in mesh.must("status"), LIFE_S, 1)
    Path("unreachable-b1").touch()
    assert renew().code == 1
    assert until(lambda: "not at all gateways" in mesh.must("status"), 10)
    os.remove("unreachable-b1")
    assert renew().code == 0 and len(set(serials(mesh)) - {issued}) == 1
    assert until(lambda: "CERTIFICATE" not in mesh.must("status"), 10) and is_trusted()
