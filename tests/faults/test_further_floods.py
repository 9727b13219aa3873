"""Floods of real requests, written by a model tester who had not seen the defence. Settings are the defaults.

Each runs beside an ordinary day's customers, and is judged from 10 s after it begins. journal/measurements/further-floods.md has the figures.
"""
import time

import pytest

from rig.crowd import BROWSERS, CALM, CHROME, SDKS, Caller, Hello, Software, World, answer, play, start_mesh
from rig.open_bug import excused_if
from rig.shell import now

CAP = 100  # half the rig's usual, since each handshake costs the generator 3 ms
GRACE, END = 10, CALM + 35
TARGETS = {"merchants": 0.99, "partner": 0.99, "shoppers": 0.90}

pytestmark = pytest.mark.slow


class Operator:
    """Runs `seawall status` once a second between two times, until it names a flood."""

    def __init__(self, mesh, start, end):
        self.mesh, self.start, self.end, self.named_at = mesh, start, end, None

    def watch(self, zero):
        for second in range(self.start, self.end + 1):
            time.sleep(max(0, zero + second - now()))
            text = self.mesh.ctl("status").text
            if "flood" in text.lower():
                self.named_at = second
                break
        print(f"status at {second} s:\n{text}")


def judge(world, crowd, begins=CALM, over_cap=CALM, application=None, floors=None, **settings):
    """`over_cap` is when demand first passes the cap. For an open bug, `floors` has the worst share that a population may get."""
    mesh = start_mesh(application or world.application, cap=CAP, **settings)
    operator = Operator(mesh, begins - 1, over_cap + GRACE)
    served, fullest_second = play(mesh, crowd, begins + GRACE, begins, operator.watch)
    floors = floors or {}
    print(f"named at {operator.named_at} s; over the cap from {over_cap} s")
    assert fullest_second <= CAP
    for name in crowd.keys() - {"bots"}:
        with excused_if(served[name] >= floors.get(name, 1)):
            assert served[name] >= TARGETS[name.split()[0]], f"{served[name]:.1%} of {name} were served"
    assert operator.named_at, "status named no flood"
    assert operator.named_at != begins - 1, "status named a flood before there was one"


def customers(world):
    """An ordinary day, at a third of the cap."""
    return {"merchants": world.merchants(22, 0, END), "partner": world.partner(4, 0, END), "shoppers": world.shoppers(7, 0, END)}


def botnet(world, size, software):
    """Each address keeps one of those programs."""
    return [Caller(world.address(), world.choice(software)) for _ in range(size)]


def card_test(world):
    """A stolen card, tried with a real merchant's public credential. Nine in ten are declined."""
    return "POST", "/v1/tokens", world.some_merchant().public, world.card(declined=0.9)


def test_bots_that_vary_paths_agents_credentials_and_header_order():
    world = World(11)
    hellos = [one.hello for one in BROWSERS + SDKS] + [Hello(f"ECDHE+AESGCM:{more}", tls13=False) for more in ("AES128", "AES256", "CHACHA20")]

    def call(bot, due):
        optional = world.sample(["Accept", "Accept-Encoding", "Accept-Language", "Pay-Version", "Content-Type"], world.randint(0, 5))
        names = ["User-Agent", "Authorization", "Content-Length"] + optional
        world.shuffle(names)
        software = Software(bot.software.hello, f"{world.word(7)}/{world.randint(1, 99)}.0", " ".join(["Host"] + names))
        path = world.choice([f"/{world.word(6)}/{world.word(9)}", f"/v1/{world.word(8)}", f"/v1/charges/ch_1{world.word()}", "/v1/tokens"])
        return Caller(bot.address, software).call(due, world.choice(["GET", "POST"]), path, f"sk_{world.word()}")

    bots = botnet(world, 400, [Software(hello, "", "") for hello in hellos])
    judge(world, customers(world) | {"bots": world.bots(bots, 2, CALM, END, call)})


def test_card_testers_with_real_browsers_headers_and_real_public_credentials():
    world = World(12)
    bots = world.bots(botnet(world, 400, BROWSERS), 2, CALM, END, lambda bot, due: bot.call(due, *card_test(world)))
    judge(world, customers(world) | {"bots": bots})


def test_bots_that_copy_shoppers_requests_and_get_good_answers():
    world = World(13)
    bots = world.bots(botnet(world, 400, BROWSERS), 2, CALM, END, lambda bot, due: bot.call(due, *world.shopping(world.some_merchant())))
    judge(world, customers(world) | {"bots": bots})


def test_bots_that_copy_merchants_requests_with_guessed_secrets():
    world = World(14)
    bots = world.bots(botnet(world, 400, SDKS), 2, CALM, END, lambda bot, due: bot.call(due, *world.charge(f"sk_{world.word()}")))
    judge(world, customers(world) | {"bots": bots})


def test_ten_addresses_that_reconnect_for_each_request():
    world = World(15)
    callers = [bot._replace(keep_alive=False) for bot in botnet(world, 10, BROWSERS)]
    bots = world.bots(callers, 1 / 12, CALM, END, lambda bot, due: bot.call(due, *world.shopping(world.some_merchant())))
    judge(world, customers(world) | {"bots": bots})


@pytest.mark.open_bug("a bot's first request looks like a new shopper's until it is answered")
def test_card_testers_that_use_each_address_once():
    world = World(16)
    bots = [Caller(world.address(), world.choice(BROWSERS), keep_alive=False).call(due, *card_test(world))
            for due in world.moments(120, CALM, END)]
    judge(world, customers(world) | {"bots": bots}, floors={"shoppers": 0.6})


@pytest.mark.open_bug("nothing tells these bots from new shoppers, so both share what merchants leave")
def test_bots_that_are_exact_copies_of_new_shoppers():
    world = World(24)
    judge(world, customers(world) | {"bots": world.shoppers(120, CALM, END)}, floors={"shoppers": 0.35})


def test_a_slow_ramp_from_an_account_of_the_attackers_own():
    # From 20 s on, five more addresses join each second. Demand passes the cap at 47 s, and the bots end at 187 a second.
    world, begins = World(17), 20
    account, bots = world.merchant(None), []
    for joins in world.moments(5, begins, END):
        bots += world.bots(botnet(world, 1, SDKS), 2, joins, END, lambda bot, due: bot.call(due, "GET", f"/v1/charges/ch_1{world.word()}", account.secret))
    judge(world, customers(world) | {"bots": bots}, begins, over_cap=47)


def test_pulses_that_change_their_addresses_and_disguise():
    # Three seconds in every eight, at three times the cap.
    world, bots = World(18), []
    for start, software in zip(range(CALM, END, 8), [CHROME] + SDKS):
        public = world.some_merchant().public
        bots += world.bots(botnet(world, 40, [software]), 1 / 7.5, start, start + 3,
                           lambda bot, due: bot.call(due, "POST", "/v1/tokens", public, world.card(declined=0.9)))
    judge(world, customers(world) | {"bots": bots})


def test_bots_behind_the_same_nats_as_merchants_and_shoppers():
    # Five of the ten NATs also carry a merchant's server. The bots' own program is the only sign of them.
    world = World(19)
    nats = [world.address() for _ in range(5)] + [merchant.server.address for merchant in world.accounts[2:7]]
    script = Software(Hello("ECDHE+AESGCM", alpn=False), "Go-http-client/1.1", "Host User-Agent Content-Length Authorization Content-Type")
    crowd = customers(world)
    crowd["shoppers behind the NATs"] = [call._replace(caller=call.caller._replace(address=world.choice(nats))) for call in world.shoppers(4, 0, END)]
    crowd["bots"] = world.bots([Caller(nat, script) for nat in nats], 1 / 20, CALM, END, lambda bot, due: bot.call(due, *card_test(world)))
    judge(world, crowd)


def test_sleepers_that_behave_well_before_they_flood():
    world = World(20)
    sleepers = botnet(world, 200, BROWSERS)
    bots = world.bots(sleepers, 10, 0, CALM, lambda bot, due: bot.call(due, *world.shopping(world.some_merchant())))
    bots += world.bots(sleepers, 1, CALM, END, lambda bot, due: bot.call(due, *card_test(world)))
    judge(world, customers(world) | {"bots": bots})


def test_bots_that_ask_for_a_slow_page():
    world = World(21)

    def application(request):
        if not request.path.startswith("/search"):
            return world.application(request)
        time.sleep(3)
        answer(request, 200)

    bots = world.bots(botnet(world, 400, BROWSERS), 3, CALM, END, lambda bot, due: bot.call(due, "GET", f"/search?q={world.word(8)}"))
    judge(world, customers(world) | {"bots": bots}, application=application)


def test_bots_that_take_a_new_ipv6_network_for_each_request():
    # They own one /48. Honest shoppers come from the rest of a /32.
    world = World(23)

    def shopper(site, due):
        address = f"3fff:0:{site:x}:{world.getrandbits(16):x}::{world.randint(1, 0xffff):x}"
        return Caller(address, world.choice(BROWSERS), keep_alive=False).call(due, *world.shopping(world.some_merchant()))

    crowd = customers(world)
    crowd["shoppers over IPv6"] = [shopper(world.randint(2, 0xffff), due) for due in world.moments(4, 0, END)]
    crowd["bots"] = [shopper(1, due) for due in world.moments(120, CALM, END)]
    judge(world, crowd, ipv6=True)


def test_an_honest_surge_to_nine_tenths_of_the_cap_is_served_and_is_no_flood():
    # The smallest merchant holds a sale: five times the usual shoppers, and its server goes from 0.2 to 29 requests a second.
    world = World(22)
    seller, crowd = world.accounts[-1], customers(world)
    crowd["buyers"] = [Caller(world.address(), world.choice(BROWSERS), keep_alive=False).call(due, *world.shopping(seller))
                       for due in world.moments(28, CALM, END)]
    crowd["seller"] = [seller.server.call(due, *world.business(seller)) for due in world.moments(29, CALM, END)]
    mesh = start_mesh(world.application, cap=CAP)
    operator = Operator(mesh, CALM, END)
    served, fullest_second = play(mesh, crowd, CALM, watch=operator.watch)
    assert fullest_second <= CAP
    assert not operator.named_at
    assert served == dict.fromkeys(crowd, 1)
