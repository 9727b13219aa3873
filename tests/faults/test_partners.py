"""A listed partner is served, whatever was restarted or banned before."""
import time

from test_lifted_bans import earn_ban

from rig.client import tally
from rig.mesh import Mesh
from rig.shell import background, paced, require, until

PARTNER = "100.64.9.9"
PARTNERS = f'[gateway]\npartners = ["{PARTNER}/32"]\n'


def start_crowd(mesh, rate):
    """Each request comes from a new address. Returns the growing list of their answers."""
    answers = []
    background(paced, rate, 90, lambda _: answers.append(mesh.ask(timeout=4)))
    return answers


def test_a_partner_goes_first_at_a_services_limit():
    mesh = Mesh(extra=PARTNERS + "[gateway.service.payments]\nmax_rps = 10\n").up()
    partner = mesh.client(PARTNER)
    require(partner.ask().status == 200, "the partner was not served before the crowd came")
    crowd = start_crowd(mesh, 50)
    require(until(lambda: any(answer.status != 200 for answer in crowd), 30), "the limit refuses nobody")
    statuses = [time.sleep(0.23) or partner.ask().status for _ in range(20)]
    assert statuses.count(200) >= 15


def test_a_partner_gets_new_connections_after_a_sites_restart():
    def visit(_=None):
        return mesh.client(PARTNER).ask_once(timeout=30)
    mesh = Mesh(cap=20, extra=PARTNERS).up()
    crowd = start_crowd(mesh, 60)
    require(until(lambda: any(answer.failure == "refused" for answer in crowd), 30), "the door stayed open")
    require(until(lambda: "refused" not in tally(paced(4, 2, visit)), 30), "the partner was refused before the restart")
    mesh.must("restart s1")
    refused = [turn for turn, answer in enumerate(paced(4, 14, visit)) if answer.failure == "refused"]
    assert len(refused) == 0


def test_a_banned_merchant_is_served_once_it_is_a_partner():
    mesh = Mesh(cap=20).up()
    earn_ban(mesh, PARTNER)
    mesh.extra = PARTNERS
    mesh.init()
    mesh.reload()
    require(until(lambda: mesh.ask().status == 200, 30, 1), "others are refused too")
    is_served = until(lambda: mesh.client(PARTNER).ask_once(timeout=2).status == 200, 8, 1)
    assert is_served


def test_a_restore_leaves_no_partner_banned():
    mesh = Mesh(cap=20).up()
    mesh.must(f"rules add --list abusers drop {PARTNER} for 300s")
    mesh.must("rules backup rules.txt")
    mesh.extra = PARTNERS
    mesh.init()
    mesh.reload()
    require(until(lambda: PARTNER not in mesh.must("rules list"), 30), "the ban stayed")
    mesh.must("rules restore rules.txt --force")
    assert until(lambda: PARTNER not in mesh.must("rules list"), 10)
    assert until(lambda: mesh.client(PARTNER).ask_once(timeout=2).status == 200, 30, 1)
