"""From a response's id to what became of its payment."""
import json

from rig.application import pay
from rig.mesh import Mesh
from rig.shell import require, until

ID = "Seawall-Request-Id"
LOGGED = '[gateway]\naccess_log = "access.log"\n'


def attempts(mesh, words):
    return json.loads(mesh.ctl(f"--json trace {words}")[1]).get("requests", [])


def test_one_id_leads_to_every_attempt_at_a_payment():
    mesh, seen = Mesh({"a": ["a1"], "b": ["b1"], "c": ["c1"]}, extra=LOGGED).up(), []
    at_a, at_b = mesh.client_of("a1"), mesh.client_of("b1")

    def note_id(request):
        if request.key:
            seen.append(request.headers.get_all(ID))
        pay(request)
    mesh.handle_with(note_id)
    first = at_a.ask(key="order-7", headers={ID: "forged", "traceparent": "00-abc-def-01", "X-API-Key": "sk_secret"})
    retry = at_b.ask(key="order-7", headers={"X-API-Key": "sk_secret"})
    changed = at_b.ask(key="order-7", body=b"amount=1", headers={"X-API-Key": "sk_secret"})
    require([one.label for one in (first, retry, changed)] == ["200", "200 replay", "422 key_mismatch"], "the payment failed")
    ids = [one.headers[ID] for one in (first, retry, changed)]
    assert len(set(ids)) == 3 and seen == [ids[:1]]
    assert mesh.json("ledger show order-7")["request_id"] == ids[0]

    assert until(lambda: len(attempts(mesh, ids[2])) == 3, 10)
    story = {one["id"]: one for one in attempts(mesh, ids[2])}
    assert [(story[each]["gateway"], story[each]["outcome"]) for each in ids] == [("a1", "answered"), ("b1", "replayed"), ("b1", "key_mismatch")]
    line = story[ids[0]]
    assert (line["site"], line["application"], line["traceparent"]) == ("s1", mesh.address["app-a"] + ":8080", "00-abc-def-01")
    assert line["read_us"] <= line["decided_us"] <= line["sent_us"] <= line["responded_us"] <= line["took_us"]
    assert line["account"] == story[ids[1]]["account"] and "sk_secret" not in json.dumps(story)
    assert attempts(mesh, "--key order-7") == attempts(mesh, f"' {ids[0].upper()}'")
    assert "This key was used for a different request." in mesh.must(f"trace {ids[2]}")

    mesh.kill("a1")
    assert until(lambda: "a1 may have more" in mesh.ctl(f"trace {ids[1]}")[1], 30)


def test_a_detour_keeps_its_id():
    mesh = Mesh({"a": ["a1"], "b": ["b1"]}, extra=LOGGED).up()
    client = mesh.client_of("a1")
    mesh.application("a").stop()
    answer = client.ask(key="moved")
    require(answer.status == 200, answer.label)
    assert until(lambda: len(attempts(mesh, answer.headers[ID])) == 2, 10)
    assert {(one["gateway"], one["outcome"], one["id"]) for one in attempts(mesh, answer.headers[ID])} == {
        ("a1", "detoured", answer.headers[ID]), ("b1", "answered", answer.headers[ID])}


def test_trace_says_why_it_finds_nothing():
    mesh = Mesh().up()
    assert mesh.ctl("trace order-7")[0] == 2
    code, text = mesh.ctl(f"trace {mesh.ask(key='pay').headers[ID]}")
    assert code == 1 and "set access_log" in text
    mesh.extra = LOGGED
    mesh.init()
    mesh.reload()
    code, text = mesh.ctl("trace --key never-sent")
    assert code == 1 and "No access log has it" in text
