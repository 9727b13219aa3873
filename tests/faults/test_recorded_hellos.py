"""A site speaks from an address that no node knows, and so does a stranger who has recorded its packets."""
import select
import socket

from rig.mesh import Mesh
from rig.network import add_host
from rig.shell import inside, require, sh

NAT, STRANGER, MESH_PORT, HANDSHAKE = "10.0.0.200", "10.0.0.201", 7400, b"\x31"


def test_a_restarted_gateway_answers_a_site_behind_a_nat_and_no_recording():
    mesh, recorded = Mesh(), set()
    add_host("stranger", STRANGER)
    sh(f"ip address add {NAT}/24 dev back", "s1")
    sh(f"echo 'table ip nat {{ chain out {{ type nat hook postrouting priority 100; udp dport {MESH_PORT} snat to {NAT}; }}; }}' | nft -f -", "s1")
    with inside("a1"):
        tap = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_UDP)
    tap.connect((NAT, 0))
    with inside("stranger"):
        stranger = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    mesh.up()
    for _ in range(500):
        if select.select([tap], [], [], 0)[0] and (packet := tap.recv(2000)[28:]).startswith(HANDSHAKE):
            recorded.add(packet)
    require(recorded, "no handshake came from the NAT")
    mesh.must("restart a1")
    mesh.await_service()
    for packet in 2 * list(recorded):
        stranger.sendto(packet, (mesh.address["a1"], MESH_PORT))
    assert not select.select([stranger], [], [], 1)[0]
