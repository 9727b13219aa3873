"""Sites of several machines behind ECMP, and a router that takes Flowspec."""
import json
import re

from .mesh import Mesh
from .network import link
from .shell import require, sh, until

OWN = ("n", "router", "prefer", "address", "local_address", "interface")


def edge(n, **settings):
    """A machine's link to its site's router."""
    return link(n, **{"name": "edge", "asn": 64601} | settings)


class MachineMesh(Mesh):
    """`groups` names the sites that have several machines. `sites` lists each machine as if it were a site."""

    def __init__(self, groups, **settings):
        self.groups = groups
        super().__init__(**settings)
        self.router.config = self.router.config.replace("protocol kernel {", "protocol kernel { merge paths on;")
        sh("sysctl -qw net.ipv4.fib_multipath_hash_policy=1 net.ipv6.fib_multipath_hash_policy=1", "router")

    def describe(self):
        everything, text = self.sites, ""
        for site, machines in self.groups.items():
            gbps = self.gbps[site] if isinstance(self.gbps, dict) else self.gbps
            text += f'[[site]]\nname = "{site}"\ncapacity_gbps = {gbps}\n'
            for settings in everything[machines[0]]:
                text += "[[site.neighbour]]\n" + "".join(f"{key} = {json.dumps(value)}\n" for key, value in settings.items() if key not in OWN)
            for name in machines:
                text += f'[[site.machine]]\nname = "{name}"\naddress = "{self.address[name]}"\n'
                for one in everything[name]:
                    text += f"sessions.{one['name']} = {{ " + ", ".join(f"{key} = {json.dumps(one[key])}" for key in OWN[3:]) + " }\n"
        self.sites = {name: links for name, links in everything.items() if not any(name in group for group in self.groups.values())}
        try:
            return super().describe().replace("[[origin]]\n", text + "[[origin]]\n", 1)
        finally:
            self.sites = everything


def announced(mesh):
    mesh.up()
    require(until(lambda: len(mesh.router.routes()) == sum(map(len, mesh.sites.values())), 30), "a route is missing")
    return mesh


def is_served(mesh, **settings):
    return mesh.client(**settings).ask_once(timeout=1).status == 200


def take_flowspec(mesh):
    """Before up(). The router then keeps the rules of every link in its tables `flows` and `flows6`."""
    channels = "flow4 { table flows; import all; export none; }; flow6 { table flows6; import all; export none; }; connect delay time"
    mesh.router.config = "flow4 table flows; flow6 table flows6;\n" + mesh.router.config.replace("connect delay time", channels)


def flow_rules(mesh):
    return re.findall(r"flow4 \{ (.*?) \}", mesh.router.birdc("show route table flows"))
