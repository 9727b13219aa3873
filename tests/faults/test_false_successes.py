"""The script for ACME and `seawall check` must not leave a gateway that cannot serve."""
import os
from pathlib import Path

import pytest
from test_acme import DNS_PROVIDER, start_authority

from rig.certificates import certificate
from rig.mesh import Mesh
from rig.shell import SOURCE, require, run, sh

# A gateway's host whose /etc/seawall is ./etc, and whose reloads succeed.
SSH = """#!/bin/bash
command=${2//\\/etc\\/seawall/$PWD/etc}
command=${command/-g seawall/}
exec sh -c "${command/seawall reload/true}" """
INSTALLED = Path("etc/tls/payments.pem")


def provide(**programs):
    sh("mkdir -p bin etc/tls")
    for name, text in programs.items():
        Path("bin", name).write_text(text)
        os.chmod(f"bin/{name}", 0o755)


def renew(words=""):
    return run("PATH=$PWD/bin:$PATH LEGO_CA_CERTIFICATES=acme.pem EXEC_PATH=bin/dns EXEC_POLLING_INTERVAL=1 EXEC_SEQUENCE_INTERVAL=1 "
               f"{SOURCE}/examples/renew-certificate payments pay.example a1 --email ops@pay.example --dns exec {words} "
               "--server https://127.0.0.1:14000/dir --dns.resolvers 127.0.0.1:8053 --dns.disable-cp")


@pytest.mark.parametrize("knows_order", [True, False])
def test_renew_certificate_hands_out_a_certificate_for_the_names_that_it_was_given(knows_order):
    start_authority()
    provide(ssh=SSH, dns=DNS_PROVIDER)
    first = renew()
    require(first.code == 0, first.text)
    if not knows_order:
        os.remove(".lego/certificates/payments.order")
    assert renew("--domains shop.example").code == 0
    assert "shop.example" in sh(f"openssl x509 -in {INSTALLED} -noout -ext subjectAltName")


def test_a_cut_copy_leaves_a_gateway_its_good_certificate():
    """When an ssh connection breaks, the command at its far end reads the end of its input, and goes on. No renewal is due."""
    certificate("tls")
    sh("mkdir -p .lego/certificates; cp tls.pem .lego/certificates/payments.crt; cp tls.key .lego/certificates/payments.key")
    provide(ssh=SSH)
    first = renew()
    require(first.code == 0, first.text)
    good = INSTALLED.read_text()
    provide(ssh=SSH + "< /dev/null")
    renew()
    assert INSTALLED.read_text() == good, "the file is empty"


def test_check_notices_a_host_that_allows_no_user_namespaces():
    """The setting is that of a user namespace of the test's own, and not the machine's."""
    def check(most):
        Path("host.sh").write_text(f"""ip link set lo up; ip address add {mesh.address["a1"]}/24 dev lo
                                       echo {most} > /proc/sys/user/max_user_namespaces; {mesh.command("a1")} check""")
        return run("unshare --user --map-root-user --net bash -e host.sh")
    mesh = Mesh()
    mesh.init()
    mesh.install("a1")
    usual, hardened = check(1000), check(0)
    require(usual.code == 0, usual.text)
    assert hardened.code != 0 and "namespace" in hardened.text, hardened.text
