"""A site whose backhaul keeps failing, and a rule that another list's hides."""
import pytest

from rig.mesh import Mesh
from rig.network import cut, heal, link
from rig.open_bug import excused_if
from rig.shell import require, until
from rig.sites import announced


@pytest.mark.open_bug("a site announces again as soon as it has a lease")
def test_a_site_with_a_flaky_backhaul_stays_away_while_others_serve():
    mesh = announced(Mesh(sites={f"s{n}": [link(n)] for n in (1, 2, 3)}))
    returns = 0
    for _ in range(3):
        cut("s1")
        require(until(lambda: 1 not in mesh.router.routes(), 60), "the site did not withdraw")
        heal("s1")
        returns += bool(until(lambda: 1 in mesh.router.routes(), 10))
    with excused_if(returns == 3):
        assert returns <= 2


@pytest.mark.open_bug("nodes get only the strongest of the rules that have the same conditions")
def test_a_count_rule_counts_beside_another_lists_limit():
    mesh = Mesh().up()
    for rule in ("--list quotas limit 1000 requests path /tokens", "count requests path /tokens", "count requests path /later"):
        require(until(lambda: mesh.ctl(f"rules add {rule}").code == 0, 60, 1), "a rule was not added")

    def matched():
        for path in ("/tokens", "/later"):
            mesh.ask(path, timeout=60)
        return {rule for rule, counts in mesh.json("rules requests")["rules"].items() if counts.get("matched")}
    require(until(lambda: "count requests path /later" in matched(), 60, 0.5), "the rules did not arrive")
    rules = until(matched, 60)
    with excused_if("count requests path /later" in rules):
        assert "count requests path /tokens" in rules
