"""Ways past `client_ca`."""
import datetime
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization

from rig.certificates import certificate
from rig.mesh import Mesh, Service
from rig.shell import require, sh, until


def revocation_list(signer, revoked):
    """An indirect one (RFC 5280, 5.2.5), unless its signer has issued that certificate."""
    author, subject = (x509.load_pem_x509_certificate(Path(f"{name}.pem").read_bytes()) for name in (signer, revoked))
    today = datetime.datetime.utcnow() - datetime.timedelta(minutes=1)
    entry = x509.RevokedCertificateBuilder().serial_number(subject.serial_number).revocation_date(today)
    whole = x509.CertificateRevocationListBuilder().issuer_name(author.subject).last_update(today).next_update(today + datetime.timedelta(7))
    if author.subject != subject.issuer:
        entry = entry.add_extension(x509.CertificateIssuer([x509.DirectoryName(subject.issuer)]), True)
        whole = whole.add_extension(x509.IssuingDistributionPoint(None, None, False, False, None, True, False), True)
    key = serialization.load_pem_private_key(Path(f"{signer}.key").read_bytes(), None)
    return whole.add_revoked_certificate(entry.build()).sign(key, hashes.SHA256()).public_bytes(serialization.Encoding.PEM).decode()


def assert_only_the_merchant_is_revoked(authorities, revocation):
    file = Path("clients.pem").resolve()
    file.write_text("".join(Path(f"{name}.pem").read_text() for name in authorities))
    mesh = Mesh(services=[Service(port=443, tls="tls", lines=f'client_ca = "{file}"')])
    mesh.await_service = mesh.await_ready
    mesh.up()
    client = mesh.client(identity="merchant")
    require(until(lambda: client.ask().status == 200, 40, 0.3), "the merchant was not served")
    file.write_text(file.read_text() + revocation)
    mesh.reload("a1")
    assert until(client.was_closed, 5)
    assert [mesh.client(identity=name).ask().status for name in ("merchant", "other")] == [0, 200]


def test_clients_below_a_revoked_authority_are_refused_beside_an_authority_without_its_root():
    for name, issuer in [("root", None), ("policy", "root"), ("issuing", "policy"), ("other-root", None), ("partner", "other-root")]:
        certificate(name, issuer, authority=True)
    certificate("merchant", "issuing")
    certificate("other", "partner")
    assert_only_the_merchant_is_revoked(["root", "policy", "issuing", "partner"], revocation_list("root", "policy"))


def test_an_indirect_revocation_list_is_enforced():
    certificate("root", authority=True)
    for name in ("delegate", "merchant", "other"):
        certificate(name, "root")
    assert_only_the_merchant_is_revoked(["root"], revocation_list("delegate", "merchant"))


def test_the_default_service_takes_no_name_below_the_wildcard_of_another():
    """The wildcard of a server that both share may cover any number of labels, as nginx's does."""
    guard = f'hosts = ["*.merchants.example"]\nclient_ca = "{certificate("authority", authority=True)}"'
    sh("openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=merchants "
       "-addext 'subjectAltName=DNS:*.merchants.example' -keyout wildcard.key -out wildcard.pem")
    mesh = Mesh(services=[Service(port=443, tls="tls"), Service("merchants", 443, tls="wildcard", lines=guard)]).up()

    def ask(host):
        return mesh.ask(headers={"Host": host}).label
    assert [ask(host) for host in ("pay.example", "merchants.example", "a.b.pay.example")] == ["200"] * 3
    for labels in ("acme", "x.acme", "a.b.C", "", "x."):
        assert ask(f"{labels}.merchants.example") == ask(f"{labels}.Merchants.example.:443") == "421 misdirected"
