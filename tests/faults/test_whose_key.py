"""Which clients are taken for the same one: those without a credential, and those with certificates."""
import pytest

from rig.certificates import certificate
from rig.client import ANONYMOUS
from rig.mesh import Mesh, Service
from rig.shell import require, sh, together, until

HOME, ELSEWHERE = "100.80.0.71", "100.80.0.72"


def repeats(mesh, key, headers):
    """What a repeat gets from another address, and then from the same."""
    answers = [mesh.client(source).ask_once(key=key, headers=ANONYMOUS | headers).label for source in (HOME, ELSEWHERE, HOME)]
    require(answers[0] == "200", "the payment failed")
    assert mesh.runs(key) == 1
    return answers[1:]


def test_only_a_credential_takes_an_answer_to_another_address():
    mesh = Mesh(extra='[gateway.service.payments]\naccount_header = "Shop"\nvarying_headers = "Signature"\n').up()
    for n, headers in enumerate([{}, {"X-Unknown": "a"}, {"Cookie": "consent=yes; route=2"}, {"X-Forwarded-For": HOME, "Forwarded": f"for={HOME}"},
                                 {"Client-Cert": ":AA==:"}, {"Authorization": ""}, {"Authorization": "Bearer null"}, {"Shop": ""}, {"Signature": "a"},
                                 {"Authorization": "a", "Connection": "Authorization"}]):
        assert repeats(mesh, f"stranger-{n}", headers) == ["409 key_in_use", "200 replay"], headers
    for n, headers in enumerate([{"Authorization": "Bearer sk_1"}, {"x-api-key": "1"}, {"Shop": "a"}]):
        assert repeats(mesh, f"known-{n}", headers) == ["200 replay"] * 2, headers


def test_a_detour_compares_the_clients_own_address():
    mesh = Mesh({"a": ["a1"], "b": ["b1"], "c": ["c1"]}).up()
    owner, stranger = mesh.client_of("a1"), mesh.client_of("a1")
    mesh.application("a").stop()
    require(until(lambda: owner.ask().status == 200, 10), "no request takes a detour")
    assert [client.ask(key="pay", headers=ANONYMOUS).label for client in (owner, stranger, owner)] == ["200", "409 key_in_use", "200 replay"]
    assert mesh.client(owner.source).ask(key="pay", headers=ANONYMOUS).label == "200 replay"


def test_a_service_may_name_its_own_credential():
    mesh, secret = Mesh().up(), {"X-Merchant-Secret": "a"}
    require(mesh.client(HOME).ask(key="before", headers=ANONYMOUS | secret).status == 200, "the payment failed")
    mesh.extra = '[gateway.service.payments]\ncredential_headers = "X-Merchant-Secret"\n'
    mesh.init()
    mesh.reload()
    mesh.await_service()
    assert repeats(mesh, "after", secret) == ["200 replay"] * 2
    assert mesh.client(HOME).ask(key="before", headers=ANONYMOUS | secret).label == "200 replay"
    mesh.extra += 'varying_headers = "x-merchant-secret"\n'
    assert "varying_headers" in mesh.try_init().text


def with_client_certificates(stable_names=False):
    return Mesh(services=[Service("open"), Service(port=443, tls="tls", lines=f'client_ca = "{certificate("ca")}"')],
                extra="[gateway.service.payments]\nstable_certificate_names = true\n" * stable_names)


def holder_of(mesh, subject, names):
    """A client with a new certificate."""
    extension = f"-addext 'subjectAltName=critical,{names}'" if names else ""
    sh(f"openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj {subject} -CA ca.pem -CAkey ca.key "
       f"-addext basicConstraints=CA:FALSE {extension} -keyout client.key -out client.pem")
    return mesh.client(identity="client", service=1)


@pytest.mark.parametrize("subject", ["/CN={}", "/O=SPIRE", "/"], ids=["own_subjects", "one_subject", "no_subject"])
def test_clients_that_are_named_only_by_a_uri_have_keys_of_their_own(subject):
    mesh = with_client_certificates(stable_names=True).up()
    clients = [holder_of(mesh, subject.format(name), f"URI:spiffe://pay.example/{name}") for name in ("one", "two")]
    assert [client.ask(key="order-1001").label for client in clients * 2] == ["200", "200", "200 replay", "200 replay"]


def test_any_kind_of_name_stands_for_a_missing_subject():
    mesh = with_client_certificates(stable_names=True).up()
    for names in ("DNS:api.shop{0}.example,DNS:shop{0}.example,IP:127.0.0.1", "URI:urn:till:{},DNS:pay.example",
                  "email:{}@pay.example", "IP:192.0.2.{}", "URI:urn:shop:{}", "otherName:msUPN;UTF8:{}@pay"):
        assert [holder_of(mesh, "/", names.format(n)).ask(key=names).label for n in (1, 2)] == ["200", "200"], names
    assert "answered" in mesh.must("ledger show 'URI:urn:shop:{}' --service payments --account URI=urn:shop:2")


def test_a_retry_under_a_renewed_certificate_does_not_run():
    mesh = with_client_certificates().up()
    for n, (subject, *versions) in enumerate([("/", "URI:spiffe://a/b,DNS:pod1", "DNS:pod2,URI:spiffe://a/b"),
                                              ("/", "DNS:a,DNS:b,IP:192.0.2.1", "DNS:B,DNS:a,IP:192.0.2.2"),
                                              ("/CN=shop", "DNS:a,URI:urn:host:1", "DNS:b,URI:urn:host:2"),
                                              ("/", "DNS:b", "DNS:a,DNS:b"),
                                              ("/", "DNS:a,DNS:b", "DNS:b"),
                                              ("/", "DNS:a,DNS:c", "DNS:b,DNS:c"),
                                              ("/", "DNS:a", "DNS:a,email:a@pay.example"),
                                              ("/", "DNS:a", "DNS:a,URI:spiffe://a/b"),
                                              ("/", "", "")]):
        assert [holder_of(mesh, subject, names).ask(key=f"pay-{n}").status for names in versions] == [200, 409], versions


def test_a_retry_under_a_wholly_renamed_certificate_does_not_run():
    """It may as well be another client's first payment, so it is not told that it ran."""
    mesh = with_client_certificates().up()
    labels = [holder_of(mesh, "/", names).ask(key="pay").label for names in ("DNS:old", "DNS:new", "DNS:new")]
    assert labels == ["200", "409 key_in_use", "409 key_in_use"]
    assert mesh.runs("pay") == 1


def test_certificates_that_share_their_keys_share_no_answer():
    mesh = with_client_certificates().up()
    for subject in ("/CN=shop", "/"):
        first, second = (holder_of(mesh, subject, f"DNS:{name},DNS:pay.example") for name in "ab")
        assert [client.ask(key=subject).label for client in (first, second, first)] == ["200", "409 key_answer_withheld", "200 replay"]
        assert [first.ask("/pay?status=401", subject + "no").label, second.ask(key=subject + "no").label] == ["401", "200"]
        for key in (f"{subject}{n}" for n in range(20)):
            together(lambda client: client.ask(key=key), (first, second))
            assert mesh.runs(key) <= 1


def test_a_key_that_is_stored_under_a_subject_alone_is_found():
    """As releases up to 0.3.0 stored every certificate's, and as those of a certificate without names still are."""
    mesh = with_client_certificates().up()
    for subject in ("/", "/O=SPIRE"):
        before, after = (holder_of(mesh, subject, names) for names in ("", "URI:spiffe://a/b"))
        steps = {"paid": "/pay", "lost": "/pay?hang_up=1", "moved": "/old?status=307"}
        require([before.ask(path, subject + key).status for key, path in steps.items()] == [200, 502, 307], "the first tries failed")
        assert {after.ask(path, subject + key).status for key, path in steps.items()} == {409}
        assert [after.ask(key=subject + "moved").label for _ in range(2)] == ["200", "200 replay"]
        assert before.ask(key=subject + "moved").status == 409
        assert [mesh.runs(subject + key) for key in steps] == [1, 1, 2]


def test_a_certificate_without_a_subject_is_served_while_client_ca_is_new():
    mesh = with_client_certificates()
    mesh.extra = "[gateway.service.payments]\nformer_client_ca = false\n"
    client = holder_of(mesh.up(), "/", "URI:spiffe://a/b")
    assert [client.ask(key="pay").label for _ in range(2)] == ["200", "200 replay"]
