"""What the operator's commands say and do about payments, where a wrong word would lead to a second charge."""
import csv
import io
import time
from pathlib import Path

from rig.certificates import certificate
from rig.mesh import Mesh, Service
from rig.shell import background, require, sh, until
from test_old_disks import cut_power, says, two_sites, with_controller_beside_a1

LOG = '[gateway]\naccess_log = "access.log"\n'


def await_lines(mesh, count):
    require(until(lambda: Path("state-a1/access.log").read_text().count('"key":') == count, 20), "the requests were not logged")


def test_trace_keeps_two_accounts_payments_apart():
    mesh = Mesh(extra=LOG + 'account_header = "Stripe-Account"\n').up()
    lost = mesh.ask("/pay?hang_up=1", "order-7", headers={"Stripe-Account": "acct_A"})
    mesh.ask("/pay", "order-7", headers={"Stripe-Account": "acct_B"})
    mesh.ask("/pay?hang_up=1", "order-7", headers={"Stripe-Account": "acct_A", "X-API-Key": "renewed"})
    await_lines(mesh, 3)
    lines = mesh.json("trace " + lost.headers["Seawall-Request-Id"])["requests"]
    assert [line["outcome"] for line in lines] == ["outcome_unknown", "key_outcome_lost"]
    first, second = mesh.must("trace --key order-7").split("Another account")
    assert ("answered:" in first, "answered:" in second) == (False, True)


def test_trace_lists_a_slow_first_attempt_first_and_takes_a_quoted_key():
    mesh = Mesh(extra=LOG).up()
    background(mesh.ask, "/pay?delay=3", '"order-7"')
    require(until(lambda: mesh.receipts[-1].key, 10), "the payment did not begin")
    time.sleep(0.1)
    mesh.ask("/pay?delay=3", '"order-7"')
    await_lines(mesh, 2)
    assert [line["outcome"] for line in mesh.json("""trace --key '"order-7"'""")["requests"]] == ["answered", "key_running"]


def test_show_does_not_call_a_key_unused_for_want_of_the_certificates_subject():
    mesh = Mesh(services=[Service(port=443, tls="tls", lines=f'client_ca = "{certificate("ca")}"')])
    sh("openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /O=SPIRE -CA ca.pem -CAkey ca.key -keyout shop.key "
       "-out shop.pem -addext basicConstraints=CA:FALSE -addext subjectAltName=URI:spiffe://pay.example/shop")
    mesh.ask = lambda *arguments, **settings: mesh.client(identity="shop").ask_once(*arguments, **settings)
    mesh.up()
    require([mesh.ask(key="paid").label for _ in range(2)] == ["200", "200 replay"], "the payment failed")
    code, text = mesh.ctl("ledger show paid --account URI=spiffe://pay.example/shop")
    assert code != 0 and "has a subject" in text
    assert mesh.json("ledger show paid --account O=SPIRE,URI=spiffe://pay.example/shop")["state"] == "answered"


def test_the_list_of_lost_outcomes_shows_keys_as_the_records_have_them():
    mesh, keys = Mesh().up(), ["réf-7", "shop\\7", 'a"b,c', "=1+1"]
    mesh.lose([key.encode().decode("latin1") for key in keys + ["tab\t7"]])
    rows = {row["key"][1:-1]: row for row in csv.DictReader(io.StringIO(mesh.must("ledger lost --csv")))}
    unclear = rows.pop("tab\\t7")
    assert set(rows) == set(keys)
    assert "cannot be shown exactly" in unclear["note"]
    Path("filled.csv").write_text("id,outcome\n" + "".join(f"{row['id']},not-run\n" for row in [unclear, *rows.values()]))
    assert mesh.ctl("ledger resolve-all filled.csv").code != 0
    assert [entry["key"] for entry in mesh.json("ledger lost")["lost"]] == ["tab\t7"]


def test_force_change_for_an_unchecked_disk_gives_up_no_absent_gateways_keys():
    mesh = with_controller_beside_a1(two_sites(origins={"a": ["a1", "a2"], "b": ["b1", "b2"]})).up()
    mesh.pay(f"early-{n}" for n in range(20))
    cut_power(mesh, "a1", "c-1", "s1")
    keys, numbers = [], iter(range(1000))

    def pay_one():
        key = f"order-{next(numbers)}"
        keys.extend([key] * (mesh.ask(key=key, timeout=0.3).status == 200))
        return len(keys) == 20
    require(until(pay_one, 60, 0), "the payments failed")
    cut_power(mesh, "a2", "b2")
    mesh.start("a1", "c-1")
    require(says(mesh, "until it has heard from s1"), "the disk is not in doubt")
    assert says(mesh, "some keys may be known only to a2 and b2")
    code, text = mesh.ctl("ledger force-change")
    assert code != 0 and "--without a2 b2" in text
    mesh.pay(keys, timeout=1)
    assert {mesh.runs(key) for key in keys} == {1}
    mesh.must("ledger force-change --without a2 b2")
    assert until(lambda: mesh.json("ledger status")["stuck_ranges"] == 0, 30)
