"""Idempotency keys of services that share an address, as names move between them."""
import pytest

from rig.mesh import Mesh, Service
from rig.shell import require, until

ACCOUNTS = 'account_header = "Account"\n'


def named(name, *hosts, server=8081):
    return Service(name, servers=(server,), lines=f"hosts = {list(hosts)}")


def pay(client, host, key, account="m1"):
    return client.ask(key=key, headers={"Host": host, "Account": account}).label


def change(mesh, *names):
    mesh.init()
    mesh.reload(*names)
    if not names:
        mesh.await_service()


@pytest.mark.several_shards
def test_each_name_has_keys_of_its_own():
    mesh = Mesh(services=[Service(), named("shop", "shop.example"), named("stalls", "*.shop.example", server=8082)]).up()
    hosts = ["pay.example", "shop.example", "a.shop.example"]
    assert [pay(mesh, host, "order") for host in hosts * 2] == ["200"] * 3 + ["200 replay"] * 3
    assert [receipt.port for receipt in mesh.receipts if receipt.key == "order"] == [8080, 8081, 8082]


@pytest.mark.parametrize("listed", ["eu.shop.example", "*.shop.example"], ids=["name", "wildcard"])
def test_a_host_moves_to_another_service_only_with_its_keys(listed):
    mesh = Mesh(services=[Service(), named("shop", "shop.example", listed)]).up()
    require(pay(mesh, "eu.shop.example", "order") == "200", "the payment failed")
    mesh.services[1:] = [named("shop", "shop.example", "*.shop.example"), named("europe", "eu.shop.example", server=8082)]
    assert 'former_name = "shop"' in mesh.try_init().text
    former = '[gateway.service.europe]\nformer_name = "shop"\n'
    for mesh.extra in (former, ""):
        mesh.init()
    assert "former_" in mesh.try_reload("a1").text
    mesh.extra = former
    change(mesh)
    assert pay(mesh, "eu.shop.example", "order") == "200 replay"
    assert mesh.runs("order") == 1


@pytest.mark.parametrize("extra", ["", f"[gateway]\n{ACCOUNTS}"], ids=["no_accounts", "accounts"])
def test_a_retry_is_known_while_its_host_leaves_the_default_service(extra):
    mesh, host = Mesh({"a": ["a1"], "b": ["b1"], "c": ["c1"]}, extra=extra).up(), "Shop.Example.:80"
    early, late = mesh.client_of("a1"), mesh.client_of("b1")
    require(pay(late, host, "before") == "200", "the payment failed")
    mesh.services.append(named("shop", "shop.example"))
    change(mesh, "a1")
    require(until(lambda: pay(early, host, None) == "200" and mesh.receipts[-1].port == 8081, 20), "shop is not served")
    assert [pay(early, host, "before"), pay(early, host, "during"), pay(late, host, "during")] == ["200 replay", "200", "200 replay"]
    assert (mesh.runs("before"), mesh.runs("during")) == (1, 1)


def test_a_new_name_soon_takes_no_keys_from_the_default_service():
    mesh = Mesh(extra="[ledger]\nretention_s = 300\n").up()
    require(pay(mesh, "shop.example", "before") == "200", "the payment failed")
    mesh.services.append(named("shop", "shop.example"))
    change(mesh)
    keys = map(str, range(1000))

    def both_take(key):
        return [pay(mesh, host, key) for host in ("shop.example", "pay.example")] == ["200", "200"]
    assert until(lambda: both_take(next(keys)), 30)
    assert pay(mesh, "shop.example", "before") == "200 replay"


@pytest.mark.parametrize("lines", ["", ACCOUNTS], ids=["no_accounts", "own_accounts"])
def test_the_default_service_does_not_run_the_retry_of_a_name_that_was_removed(lines):
    mesh = Mesh(services=[Service(), named("shop", "*.shop.example")], extra=f"[gateway.service.shop]\n{lines}").up()
    require(pay(mesh, "eu.shop.example", "order") == "200", "the payment failed")
    mesh.services, mesh.extra = [Service()], ""
    change(mesh)
    assert pay(mesh, "eu.shop.example", "order") == "200 replay"
    assert mesh.runs("order") == 1
    assert pay(mesh, "pay.example", "order") == "200"


def test_a_new_name_must_say_how_the_default_service_told_accounts_apart():
    mesh = Mesh(extra=f"[gateway.service.payments]\n{ACCOUNTS}").up()
    require(pay(mesh, "shop.example", "order") == "200", "the payment failed")
    mesh.services.append(named("shop", "shop.example"))
    code, refusal = mesh.try_init()
    assert code == 2
    mesh.extra += "[gateway.service.shop]\n" + refusal[refusal.index("former_name ="):]
    change(mesh)
    assert pay(mesh, "shop.example", "order") == "200 replay"
