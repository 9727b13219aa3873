"""A site's host lets in only those whom it trusts, and lets out no gateway's address, however it is addressed."""
import socket
import time

import pytest

from rig.mesh import Mesh
from rig.network import link
from rig.shell import inside, require, sh
from rig.sites import announced
from test_backhaul import leaked, watch_transit


@pytest.mark.parametrize("device", ["lo", "back"])
def test_a_site_that_peers_from_a_loopback_address_sends_no_gateways_address_to_the_transit(device):
    mesh = Mesh(sites={"s1": [link(1, multihop=2, local_address="198.18.9.9", router="multihop 2;")]})
    sh(f"ip address add 198.18.9.9/32 dev {device}", "s1")
    watch_transit()
    mesh.router.config += "protocol static { ipv4; route 198.18.9.9/32 via 198.18.1.2; }\n"
    mesh.up()
    sh("ip link set back down", "s1")
    time.sleep(5)
    assert leaked() == 0


def reaches(source, target):
    with inside("client"), socket.socket(socket.AF_INET6 if ":" in source else socket.AF_INET) as sock:
        sock.bind((source, 0))
        sock.settimeout(2)
        return sock.connect_ex((target, 9100)) == 0


def test_trusting_one_address_admits_no_other_to_a_sites_host():
    announced(Mesh(ipv6=True, extra='host_ports = []\ntrusted = ["3fff:1::5/128", "100.70.0.5/32"]\n'))
    sh("ip route add 100.64.0.0/10 via 198.18.1.1; ip route add 3fff::/20 via 2001:db8:1::1", "s1")
    with inside("s1"), socket.create_server(("::", 9100), family=socket.AF_INET6, dualstack_ipv6=True):
        for trusted, beside, site in [("100.70.0.5", "100.70.0.66", "198.18.1.2"), ("3fff:1::5", "3fff:1::bad", "2001:db8:1::2")]:
            require(reaches(trusted, site), f"{trusted} is kept out")
            assert not reaches(beside, site)
