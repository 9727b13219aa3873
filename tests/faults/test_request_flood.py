"""A flood of real requests from many addresses must not shut out customers, with default settings and no operator."""
import pytest

from rig.crowd import BROWSERS, CALM, CAP, Caller, Hello, Software, World, answer, play, start_mesh

JUDGED_FROM, END = CALM + 10, CALM + 50
SCRIPT = Software(Hello(alpn=False), "cardcheck/1.0", "Host User-Agent Authorization Content-Length")

pytestmark = pytest.mark.slow


def start(world):
    """The application limits the bots' credential itself, but each of its 429s has already used up a permit."""
    def application(request):
        if request.headers["Authorization"] != "Bearer pk_one":
            return world.application(request)
        request.read_body()
        answer(request, 429)
    return start_mesh(application)


def test_customers_are_served_during_a_slow_flood_from_a_thousand_addresses():
    # Together the bots ask for 2.5 times the cap, yet each is about as quiet as the smallest merchant.
    def check_card(address, due):
        return Caller(address, SCRIPT).call(due, "POST", "/v1/tokens", "pk_one", "a=1")

    world = World(1)
    crowd = world.customers(END)
    crowd["bots"] = world.bots([world.address() for _ in range(1000)], 2, CALM, END, check_card)
    mesh = start(world)
    served, fullest_second = play(mesh, crowd, JUDGED_FROM)
    outgrown = {(each["trait"], each["value"]) for each in mesh.local("a1")["cap"]["outgrown"]}
    assert fullest_second <= CAP
    assert served["merchants"] >= 0.99
    assert served["partner"] >= 0.99
    assert served["shoppers"] >= 0.90
    assert {("agent", "cardcheck/1.0"), ("header_order", SCRIPT.order)} <= outgrown
    assert {"route", "credential", "fingerprint"} <= {trait for trait, _ in outgrown}
    assert "pk_one" not in str(outgrown)


def test_known_clients_get_new_connections_while_bots_that_pass_for_shoppers_fill_the_mesh():
    # Each bot asks once, with what the merchants and shoppers themselves send. Only its address is not a merchant's.
    def imitate(due):
        merchant = world.some_merchant()
        if world.random() < 1 / 6:
            return Caller(world.address(), world.choice(BROWSERS), keep_alive=False).call(due, *world.shopping(merchant))
        return Caller(world.address(), merchant.server.software, keep_alive=False).call(due, *world.business(merchant))

    world = World(2)
    crowd = world.customers(END)
    crowd["bots"] = [imitate(due) for due in world.moments(1.5 * CAP, CALM, END)]
    mesh = start(world)
    served, fullest_second = play(mesh, crowd, JUDGED_FROM)
    assert fullest_second <= CAP
    assert served["merchants"] >= 0.99
    assert served["partner"] >= 0.99
    assert served["shoppers"] >= 0.90
