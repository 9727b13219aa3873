"""Retries after edits that give a host name to another service, address or form of account."""
import copy
import random
import time

import pytest

from rig.certificates import certificate
from rig.mesh import Mesh, Service
from rig.network import drop, stop_dropping
from rig.shell import background, require, sh, together, until

THREE = {"a": ["a1"], "b": ["b1"], "c": ["c1"]}
SHORT = "[ledger]\nretention_s = 300\n"
FIRST, SECOND = "203.0.113.1", "203.0.113.2"
SHOP = {"Host": "shop.example"}


def shop(*hosts, server=8081, **settings):
    return Service("shop", servers=(server,), lines=f"hosts = {list(hosts or ['shop.example'])}", **settings)


def pay(client, key, host="shop.example", **settings):
    return client.ask(key=key, headers={"Host": host, "Account": "m1", "Branch": "north"}, **settings).label


def change(mesh):
    mesh.init()
    mesh.reload()
    mesh.await_service()


def at(mesh, service):
    """A client of that service's address, once it is served."""
    require(until(lambda: pay(mesh.client(service=service), None, timeout=2) == "200", 20), "shop.example is not served")
    return mesh.client(service=service)


def await_end_of_shared_claims(client, host):
    keys = (f"{host}-{n}" for n in range(10000))
    require(until(lambda: (key := next(keys)) and [pay(client, key, one) for one in (host, "pay.example")] == ["200", "200"], 40),
            "the name's keys are still claimed under the default service")


def cut_off_b1(mesh):
    """It keeps its clients."""
    others = ", ".join(mesh.address[name] for name in ("a1", "c1", "c-1"))
    drop("b1", f"ip saddr {{ {others} }}")
    drop("b1", f"ip daddr {{ {others} }}", "output")


def test_a_second_new_name_is_known_at_a_gateway_that_has_not_reloaded():
    mesh = Mesh(THREE, services=[Service(), shop("store.example")], extra=SHORT).up()
    mesh.services[1] = shop("store.example", "help.example")
    change(mesh)
    await_end_of_shared_claims(mesh, "help.example")
    mesh.services[1] = shop("store.example", "help.example", "shop.example")
    mesh.init()
    early, late = mesh.client_of("a1"), mesh.client_of("b1")
    mesh.kill("c-1")
    mesh.reload("a1")
    require(until(lambda: pay(early, None) == "200" and mesh.receipts[-1].port == 8081, 20), "shop is not served")
    assert [pay(early, "order"), pay(late, "order"), mesh.runs("order")] == ["200", "200 replay", 1]


def test_a_gateway_that_was_cut_off_while_a_name_moved_runs_no_payment_again():
    mesh = Mesh(THREE, extra=SHORT).up()
    clients, payer = {f"order-{n}": mesh.client_of("b1") for n in range(30)}, mesh.client_of("a1")
    cut_off_b1(mesh)
    mesh.services.append(shop())
    mesh.init()
    mesh.reload("c-1", "a1", "c1", "s1")
    await_end_of_shared_claims(payer, "shop.example")
    require({pay(payer, key) for key in clients} == {"200"}, "the payments failed")

    def retry(n):
        time.sleep(n / 10)
        return pay(clients[f"order-{n}"], f"order-{n}")
    background(lambda: (time.sleep(0.5), stop_dropping("b1")))
    together(retry, range(30))
    assert {mesh.runs(key) for key in clients} == {1}


def test_a_name_that_left_the_default_keeps_its_keys_when_the_address_changes():
    mesh = Mesh().up()
    require(pay(mesh, "order") == "200", "the payment failed")
    for mesh.services in ([Service(), shop()], [Service(address=SECOND), shop(address=SECOND)]):
        change(mesh)
        assert pay(at(mesh, 1), "order") == "200 replay"


@pytest.mark.parametrize("takes_step", [True, False], ids=["removed_early", "skipped"])
def test_a_retry_is_known_without_former_name_at_a_new_address(takes_step):
    mesh = Mesh(services=[Service("api")]).up()
    require(pay(mesh, "order") == "200", "the payment failed")
    mesh.services, mesh.extra = [Service()], '[gateway.service.payments]\nformer_name = "api"\n'
    change(mesh) if takes_step else mesh.init()
    mesh.services, mesh.extra = [Service(address=SECOND)], ""
    change(mesh)
    assert pay(mesh, "order") == "200 replay"


@pytest.mark.parametrize("source", ["", 'hosts = ["pay.example", "shop.example"]'], ids=["default", "listed"])
def test_a_name_keeps_its_keys_on_the_way_to_another_address_and_back(source):
    before = [Service(lines=source)]
    mesh = Mesh(services=before).up()
    require(pay(mesh, "before") == "200", "the payment failed")
    mesh.services = [Service(lines=source.replace(', "shop.example"', "")), shop(server=8080, address=SECOND)]
    change(mesh)
    assert [pay(at(mesh, 1), key) for key in ("before", "between")] == ["200 replay", "200"]
    assert pay(mesh, "between").startswith("421" if source else "200 replay"), "DNS may still lead to the old address"
    mesh.services = before
    change(mesh)
    assert [pay(mesh, key) for key in ("before", "between")] == ["200 replay"] * 2


def test_a_service_on_another_port_keeps_its_keys_to_itself_as_it_comes_and_goes():
    mesh = Mesh().up()
    require(pay(mesh, "first") == "200", "the payment failed")
    mesh.services.append(Service("refunds", 81))
    change(mesh)
    assert [pay(at(mesh, 1), key, "shop.example:81", body=b"refund") for key in ("first", "second")] == ["200", "200"]
    mesh.services.pop()
    change(mesh)
    assert pay(mesh, "second") == "200"


def test_a_recently_added_name_takes_keys_after_a_change_of_account_header():
    mesh = Mesh(extra='[gateway]\naccount_header = "Account"\n').up()
    require(pay(mesh, "before") == "200", "the payment failed")
    mesh.services.append(shop())
    change(mesh)
    mesh.extra += '[gateway.service.shop]\naccount_header = ["Account", "Branch"]\n'
    mesh.extra += mesh.try_init().text.splitlines()[-1] + "\n"
    change(mesh)
    assert [pay(mesh, key) for key in ("before", "new")] == ["200 replay", "200"]


@pytest.mark.parametrize("former", ["", 'former_name = "payments"\n'], ids=["plain", "former_name"])
def test_repeat_lost_repeats_only_what_its_own_service_ran(former):
    mesh = Mesh().up()
    mesh.lose(["before"], headers=SHOP)
    mesh.services.append(shop())
    mesh.extra = f"[gateway.service.shop]\nrepeat_lost = true\n{former}"
    change(mesh)
    mesh.lose(["after"], headers=SHOP)
    assert "repeats get 409" in mesh.must("ledger show before --service shop")
    assert "is sent to the origin a again" in mesh.must("ledger show after --service shop")
    assert [mesh.ask(key=key, headers=SHOP).label for key in ("before", "after")] == ["409 key_outcome_lost", "200"]
    assert mesh.runs("before") == 1


def test_show_and_resolve_follow_a_name_that_has_moved_and_spare_other_names():
    mesh = Mesh().up()
    require(pay(mesh, "paid") == "200", "the payment failed")
    mesh.lose(["lost"], headers=SHOP)
    mesh.lose(["stall"], headers={"Host": "a.shop.example"})
    mesh.lose(["anothers"])
    mesh.services.append(shop("shop.example", "*.shop.example"))
    change(mesh)
    assert mesh.json("ledger show paid --service shop")["state"] == "answered"
    for key in ("stall", "anothers"):
        code, text = mesh.ctl(f"ledger resolve {key} not-run --service shop")
        assert code != 0 and "--host" in text
    assert mesh.ask(key="anothers").label == "409 key_outcome_lost"
    for words in ("lost", "stall --host a.shop.example"):
        assert mesh.json(f"ledger resolve {words} not-run --service shop")["state"] == "unused"
    assert [pay(mesh, "lost"), pay(mesh, "stall", "a.shop.example")] == ["200", "200"]


def test_force_keys_for_a_name_that_nobody_used_gives_up_no_other_names_keys():
    secure = {"port": 443, "tls": "tls"}
    beta = Service("beta", lines=f'hosts = ["beta.example"]\nclient_ca = "{certificate("merchants", authority=True)}"', servers=(8082,),
                   port=443, tls="beta.example")
    mesh = Mesh(services=[Service(**secure), beta]).up()
    require(mesh.ask(key="order").status == 200, "the payment failed")
    for mesh.services in ([Service(**secure)], [Service(**secure), shop("pay.example", **secure)]):
        change(mesh)
    said = mesh.must("ledger status")
    forced = require(until(lambda: (result := mesh.ctl("ledger force-keys")).code == 0 and result.text, 20), "nothing was forced")
    assert until(lambda: "refuses some" not in mesh.must("ledger status"), 20)
    assert not until(lambda: mesh.ask(key="order").label != "200 replay", 2)
    assert "refuses some keyed requests" in said and "beta (beta.example)" in said
    assert forced.count("Gave up") == 1 and "beta (beta.example)" in forced
    assert "--service" in mesh.ctl("ledger force-keys").text
    assert "payments (the default" in mesh.must("ledger force-keys --service payments")


def test_a_name_that_moves_between_two_defaults_keeps_its_keys():
    mesh = Mesh().up()
    require(pay(mesh, "order") == "200", "the payment failed")
    mesh.services.append(Service("shop", address=SECOND))
    change(mesh)
    retry = pay(at(mesh, 1), "order")
    assert retry == "200 replay"


def test_a_default_that_skips_former_client_ca_at_a_new_address_runs_no_retry():
    authority = certificate("merchants", authority=True)
    certificate("shop", "merchants")
    mesh = Mesh(services=[Service("api", 443, tls="tls", lines=f'client_ca = "{authority}"')])
    mesh.ask = lambda *arguments, **settings: mesh.client(identity="shop").ask_once(*arguments, **settings)
    require(mesh.up().ask(key="order").status == 200, "the payment failed")
    mesh.services = [Service(port=443, tls="tls", address=SECOND)]
    for mesh.extra in (f'[gateway.service.payments]\nformer_name = "api"\nformer_client_ca = "{authority}"\n', ""):
        mesh.init()
    change(mesh)
    mesh.ask(key="order")
    assert mesh.runs("order") == 1


class Editor:
    """An operator who edits at random, and adds the lines that `init` asks for. The first service is the default."""
    HOSTS = ["pay.example", "shop.example", "help.example"]

    def __init__(self, mesh, seed):
        self.mesh, self.random, self.count = mesh, random.Random(seed), 0
        self.plan = [{"name": "payments", "address": FIRST, "hosts": [], "accounts": [], "former": ""}]

    def address_of(self, host):
        return next((one for one in self.plan if host in one["hosts"]), self.plan[0])["address"]

    def edit(self):
        plan, choose = copy.deepcopy(self.plan), self.random.choice
        self.count += 1
        name, address, host = f"service-{self.count}", f"203.0.113.{self.random.randint(1, 6)}", choose(self.HOSTS)
        if self.random.random() < 0.4:
            choose(plan).update(choose([{"address": address}, {"name": name, "address": address},
                                        {"accounts": choose([[], ["Account"], ["Account", "Branch"]])}]))
        else:
            for one in plan:
                one["hosts"] = [other for other in one["hosts"] if other != host]
            plan.append({"name": name, "address": address, "hosts": [], "accounts": [], "former": ""})
            if (taker := choose([plan[-1], choose(plan)])) is not plan[0]:
                taker["hosts"].append(host)
            plan[1:] = [one for one in plan[1:] if one["hosts"]]
        for _ in range(2):
            code, text = self.try_init(plan)
            if code == 0:
                self.plan = plan
                return
            for one in plan:
                if f"[gateway.service.{one['name']}]" in text:
                    one["former"] = text.partition("\n")[2]

    def drop_former_lines(self):
        """Too early. They come back if a gateway objects."""
        plan = [one | {"former": ""} for one in self.plan]
        sh("rm -rf kept; cp -a profiles kept")
        if self.try_init(plan).code == 0 and self.mesh.try_reload("a1").code == 0:
            self.plan = plan
        else:
            sh("rm -r profiles; mv kept profiles")

    def try_init(self, plan):
        self.mesh.services = [Service(one["name"], address=one["address"], lines=f"hosts = {one['hosts']}" if one["hosts"] else "") for one in plan]
        self.mesh.extra = SHORT + "".join(f"[gateway.service.{one['name']}]\naccount_header = {one['accounts']}\n{one['former']}\n" for one in plan)
        return self.mesh.try_init()


@pytest.mark.parametrize("seed", [1, 2])
def test_random_edits_let_no_retry_miss_its_key(seed):
    """RandomEdits, among the unit tests, tries far more sequences on the same logic."""
    mesh = Mesh(THREE, extra=SHORT).up()
    editor, payments = Editor(mesh, seed), []

    def send(payment):
        key, host = payment
        client = mesh.client(address=editor.address_of(host))
        label = pay(client, key, host, timeout=0.4)
        client.close()
        return label
    for step in range(16):
        if step % 8 == 3:
            cut_off_b1(mesh)
        elif step % 8 == 6:
            stop_dropping("b1")
        for _ in range(editor.random.choice([1, 1, 2])):
            editor.edit()
        if editor.random.random() < 0.5:
            editor.drop_former_lines()
        mesh.reload("c-1", "s1")
        for gateway in editor.random.sample(mesh.gateways(), editor.random.choice([2, 3])):
            print(editor.plan, gateway, mesh.try_reload(gateway).text)
            payments += [(f"{step}-{gateway}-{host}", host) for host in Editor.HOSTS]
            together(send, payments)
            assert not [key for key, _ in payments if mesh.runs(key) > 1]
    assert sum(mesh.runs(key) for key, _ in payments) > len(payments) / 2
