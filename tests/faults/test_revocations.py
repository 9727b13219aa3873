"""A revoked certificate is refused by nodes whose own files do not say so, and no other certificate is."""
import datetime
import os
import struct
from pathlib import Path

import pytest
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from test_client_authorities import revocation_list

from rig.certificates import certificate
from rig.mesh import Mesh, Service
from rig.shell import require, run, sh, spawn, until

USERS = '[[user]]\nname = "admin"\nrole = "writer"\n[[user]]\nname = "alice"\nrole = "writer"\n'
# It puts a program's steady clocks forward by the seconds in a file.
LATER_CLOCK = """
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static volatile long* ahead;
__attribute__((constructor)) static void map(void) {
  int file = open("%s", O_RDONLY);
  if (file >= 0) ahead = mmap(0, 8, PROT_READ, MAP_SHARED, file, 0), close(file);
}
int clock_gettime(clockid_t clock, struct timespec* now) {
  int result = syscall(SYS_clock_gettime, clock, now);
  if (ahead && (clock == CLOCK_MONOTONIC || clock == CLOCK_MONOTONIC_COARSE || clock == CLOCK_BOOTTIME)) now->tv_sec += *ahead;
  return result;
}
"""


def api_status(mesh, profile):
    """Once the controller answers."""
    def call():
        return run(f"curl -s -m 30 -o /dev/null -w '%{{http_code}}' --cacert {profile}/ca.pem --cert {profile}/node.pem "
                   f"--key {profile}/node.key https://{mesh.address['c-1']}:7443/v1/node").text.strip()
    return until(lambda: (status := call()) in ("200", "403") and status, 60)


def test_a_user_stays_revoked_when_the_profiles_come_back_from_a_backup():
    mesh = Mesh(extra=USERS).up()
    sh("cp -a profiles/alice stolen; cp -a profiles backup")
    require(api_status(mesh, "stolen") == "200", "the certificate never worked")
    mesh.init("--renew alice")
    mesh.reload()
    require(until(lambda: all(Path(f"state-{name}/revoked").exists() for name in mesh.nodes()), 60), "it was not saved")
    sh("rm -r profiles; mv backup profiles")
    mesh.init()
    mesh.reload()
    assert api_status(mesh, "stolen") == "403"

    mesh.kill("a1")
    mesh.restart("c-1")
    assert [api_status(mesh, profile) for profile in ("stolen", "profiles/admin")] == ["403", "200"]
    mesh.kill("c-1", wipe=True)
    mesh.start("c-1", "a1")
    assert until(lambda: api_status(mesh, "stolen") == "403", 60)


def test_a_controller_that_missed_the_reload_refuses_a_revoked_user():
    mesh = Mesh(extra=USERS).up()
    sh("cp -a profiles/alice stolen")
    mesh.init("--renew alice")
    mesh.reload("a1")
    assert until(lambda: api_status(mesh, "stolen") == "403", 60)
    assert api_status(mesh, "profiles/alice") == "200"


def test_a_node_does_not_take_its_revoked_certificate_back():
    mesh = Mesh().up()
    sh("cp -a profiles backup")
    mesh.init("--renew a1")
    mesh.reload("a1")
    sh("rm -r profiles; mv backup profiles")
    code, text = mesh.try_reload("a1")
    assert code != 0 and "--renew a1" in text


def trusting(text, origins=None):
    file = Path("clients.pem").resolve()
    file.write_text(text)
    mesh = Mesh(origins or {"a": ["a1"]}, services=[Service(port=443, tls="tls", lines=f'client_ca = "{file}"')])
    mesh.await_service = mesh.await_ready
    return mesh, file


def origins_of(mesh, identity):
    """Those that serve it in 40 tries. A connection ends at either gateway."""
    answers = [mesh.client(identity=identity).ask_once(timeout=30) for _ in range(40)]
    return {answer.receipt["peer"] for answer in answers if answer.status == 200}


def test_a_gateway_that_missed_the_reload_refuses_a_revoked_client():
    authority = Path(certificate("root", authority=True)).read_text()
    for name in ("merchant", "other"):
        certificate(name, "root")
    mesh, file = trusting(authority, {"a": ["a1"], "b": ["b1"]})
    mesh.up()
    require(until(lambda: len(origins_of(mesh, "merchant")) == 2, 60), "a gateway serves nobody")
    file.write_text(authority + revocation_list("root", "merchant"))
    mesh.reload("a1")
    assert until(lambda: len(origins_of(mesh, "other")) == 2 and not origins_of(mesh, "merchant"), 60)
    file.write_text(authority)
    mesh.reload("a1")
    assert until(lambda: len(origins_of(mesh, "merchant")) == 2, 60), "a list that no file has still counts"


def issue(name, subject, issuer, serial, days_old=1):
    """An authority, without an issuer. Each authority has the same subject."""
    key, today = ec.generate_private_key(ec.SECP256R1()), datetime.datetime.utcnow()
    signer = serialization.load_pem_private_key(Path(f"{issuer}.key").read_bytes(), None) if issuer else key
    issuers_name, own_name = (x509.Name([x509.NameAttribute(x509.NameOID.COMMON_NAME, one)]) for one in ("Merchants", subject))
    made = (x509.CertificateBuilder(issuers_name, own_name, key.public_key(), serial, today - datetime.timedelta(days_old), today + datetime.timedelta(30))
            .add_extension(x509.BasicConstraints(not issuer, None), True)
            .add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), False)
            .add_extension(x509.AuthorityKeyIdentifier.from_issuer_public_key(signer.public_key()), False).sign(signer, hashes.SHA256()))
    Path(f"{name}.pem").write_bytes(made.public_bytes(serialization.Encoding.PEM))
    Path(f"{name}.key").write_bytes(key.private_bytes(serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()))
    return Path(f"{name}.pem").read_text()


@pytest.mark.parametrize("lists, served", [
    pytest.param({"old": 2}, ["old-1", "new-1", "new-2"], id="the_old_keys"),
    pytest.param({"old": 2, "new": 1}, ["old-1", "new-2"], id="each_its_own"),
    pytest.param({"new": 2}, ["old-1", "new-1"], id="the_successors_alone")])
def test_a_list_counts_for_the_key_that_signed_it_when_authorities_share_a_name(lists, served):
    authorities = issue("old", "Merchants", None, 100, days_old=9) + issue("new", "Merchants", None, 101)
    clients = [f"{issuer}-{serial}" for issuer in ("old", "new") for serial in (1, 2)]
    for name in clients:
        issue(name, name, name[:3], int(name[-1]))
    mesh, _ = trusting(authorities + "".join(revocation_list(signer, f"{signer}-{serial}") for signer, serial in lists.items()))
    mesh.up()
    assert until(lambda: [name for name in clients if mesh.client(identity=name).ask_once(timeout=30).status == 200] == served, 60)


def test_new_ticket_keys_bring_no_client_ca_into_force_that_no_reload_accepted():
    mesh, file = trusting(Path(certificate("root", authority=True)).read_text())
    certificate("merchant", "root")
    Path("ahead").write_bytes(bytes(8))
    Path("clock.c").write_text(LATER_CLOCK % Path("ahead").resolve())
    sh("cc -shared -fPIC -o clock.so clock.c")
    mesh.init()
    mesh.router.start()
    mesh.start("c-1", "s1")
    mesh.install("a1")
    mesh.processes["a1"] = spawn("a1", f"env LD_PRELOAD={Path.cwd()}/clock.so {mesh.command('a1')} gateway", "a1")

    def is_served():
        return mesh.client(identity="merchant").ask_once(timeout=5).status == 200
    require(until(is_served, 60), "the merchant was not served")
    file.write_text(Path(certificate("other-root", authority=True)).read_text())
    with open("ahead", "r+b") as clock:
        os.write(clock.fileno(), struct.pack("l", 12 * 3600))
    assert until(lambda: "replaced the keys of session tickets" in mesh.log("a1"), 60)
    assert until(is_served, 120)
