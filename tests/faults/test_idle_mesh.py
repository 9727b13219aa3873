"""A mesh whose cap is not full neither bans nor refuses honest clients."""
import threading
import time

from rig.application import pay
from rig.client import Pool, tally
from rig.mesh import Mesh, Service
from rig.shell import now, paced, require, together

MERCHANT = "100.64.9.9"


def test_a_batch_at_max_rps_is_not_banned():
    """A merchant sends different reports on more connections than may wait, and does not pause after a refusal."""
    mesh = Mesh(services=[Service(), Service("reports", 81, (8081,))], extra="[gateway.service.reports]\nmax_rps = 10\n").up()
    end, answers = now() + 10, []

    def send_batch(n):
        batch = mesh.client(MERCHANT, service=1)
        while now() < end:
            answers.append(batch.ask("/report?delay=0.02", key=f"report-{n}-{len(answers)}", timeout=2))
            time.sleep(0.01)
    together(send_batch, range(30))
    require(sum(answer.status == 503 for answer in answers) > 3000, tally(answers))
    assert MERCHANT not in mesh.ctl("rules list").text
    assert mesh.client(MERCHANT).ask(timeout=4).label == "200"


def test_a_pool_is_served_again_once_its_application_has_caught_up():
    """The application stalls for 10 s, and each refusal at max_in_flight closes one of the pool's connections."""
    mesh = Mesh(extra="[gateway.service.payments]\nmax_in_flight = 10\n").up()
    time.sleep(20)  # a younger mesh takes a few answers for a large history
    merchant, is_quick = Pool(source=MERCHANT), threading.Event()
    mesh.handle_with(lambda request: (is_quick.wait(), pay(request)))
    threading.Timer(10, is_quick.set).start()
    answers = paced(40, 12, lambda n: merchant.ask(key=f"pay-{n}", timeout=5))
    require(sum(answer.status == 503 for answer in answers) > 100, tally(answers))
    assert MERCHANT not in mesh.ctl("rules list").text
    assert tally([merchant.ask(key=f"later-{n}", timeout=5) for n in range(40)]) == {"200": 40}


def test_replays_do_not_shut_the_door():
    """150 clients repeat an answered payment once a second each, at a cap of 100. New shoppers ask for 30% of it."""
    mesh = Mesh(cap=100).up()
    pools = [Pool() for _ in range(150)]
    require(tally(paced(50, 3, lambda n: pools[n].ask(key=f"pay-{n}"))) == {"200": 150}, "a payment failed")
    repeats, new = together(lambda action: action(), [lambda: paced(150, 16, lambda n: pools[n % 150].ask(key=f"pay-{n % 150}")),
                                                      lambda: time.sleep(6) or paced(30, 10, lambda n: mesh.ask(key=f"new-{n}"))])
    require(set(tally(repeats)) == {"200 replay"}, tally(repeats))
    assert tally(new) == {"200": 300}
