"""Rules for countries and autonomous systems, from an operator's MMDB file."""
import ipaddress
from pathlib import Path

from rig.mesh import Mesh
from rig.shell import until


def encode(value):
    """Bytes are encoded already."""
    if isinstance(value, dict):
        return bytes([0xe0 | len(value)]) + b"".join(encode(key) + encode(item) for key, item in value.items())
    if isinstance(value, str):
        return bytes([0x40 | len(value)]) + value.encode()
    return value if isinstance(value, bytes) else b"\xc4" + value.to_bytes(4, "big")


def mmdb(networks, ip_version):
    nodes, data = [[None, None]], b""
    for prefix, entry in networks.items():
        network, node = ipaddress.ip_network(prefix), nodes[0]
        bits = "0" * 96 * (ip_version > network.version) + f"{int(network[0]):0{network.max_prefixlen}b}"[:network.prefixlen]
        for bit in map(int, bits[:-1]):
            if node[bit] is None:
                node[bit] = len(nodes)
                nodes.append([None, None])
            node = nodes[node[bit]]
        node[int(bits[-1])] = -16 - len(data)
        data += encode(entry)
    records = [len(nodes) if link is None else link if link > 0 else len(nodes) - link for node in nodes for link in node]
    metadata = {"node_count": len(nodes), "record_size": b"\xa1\x18", "ip_version": bytes([0xa1, ip_version]), "database_type": "test",
                "languages": b"\x01\x04" + encode("en"), "binary_format_major_version": b"\xa1\x02",
                "binary_format_minor_version": b"\xa0", "build_epoch": b"\x01\x02\x01", "description": {"en": "test"}}
    return b"".join(record.to_bytes(3, "big") for record in records) + bytes(16) + data + b"\xab\xcd\xefMaxMind.com" + encode(metadata)


def test_a_list_follows_countries_and_autonomous_systems():
    mesh = Mesh().up()
    networks = {"11.0.0.0/16": {"country": {"iso_code": "AQ"}}, "11.1.0.0/16": {"country": {"iso_code": "BV"}},
                "12.0.0.0/24": {"autonomous_system_number": 64500}, "13.0.0.0/25": {"asn": "AS64501", "country_code": "AQ"}}

    def rules():
        return [entry["rule"] for entry in mesh.json("rules list")["rules"]]

    expected = ["drop 11.0.0.0/16", "drop 12.0.0.0/24", "drop 13.0.0.0/25"]
    for ip_version in (4, 6):
        Path("geo.mmdb").write_bytes(mmdb(networks, ip_version))
        mesh.must("rules sync geo geo.mmdb --select aq,AS64500 drop")
        assert rules() == expected
    assert until(lambda: not mesh.router.answers_syn(1, "11.0.0.3"), 2)
    assert mesh.router.answers_syn(1, "11.1.0.3")

    Path("cut.mmdb").write_bytes(mmdb(networks, 6)[:500])
    for words, cause in [("sync geo geo.mmdb --select AQ,UK", "'UK'"), ("sync geo cut.mmdb --select AQ", "cannot read"),
                         ("sync geo geo.mmdb", "--select"), ("add drop AS64500", "--select"), ("add drop country AQ", "--select")]:
        code, text = mesh.ctl(f"rules {words}")
        assert code == 2 and cause in text, text
    assert rules() == expected


def test_a_country_has_its_ipv6_networks_once_the_mesh_serves_ipv6():
    mesh = Mesh(ipv6=True)
    mesh.router.ipv6 = False
    mesh.up()
    antarctica = {"country": {"iso_code": "AQ"}}
    Path("geo.mmdb").write_bytes(mmdb({"11.0.0.0/16": antarctica, "2002:b00::/32": antarctica, "3fff:a::/32": antarctica,
                                       "3fff:b::/32": {"country": {"iso_code": "BV"}}, "3fff:ffff::/32": antarctica}, 6))

    def synced():
        mesh.must("rules sync geo geo.mmdb --select AQ drop")
        return [entry["rule"] for entry in mesh.json("rules list")["rules"]]
    assert synced() == ["drop 11.0.0.0/16"]
    mesh.router.ipv6 = True
    mesh.init()
    assert synced() == ["drop 11.0.0.0/16", "drop 3fff:a::/32", "drop 3fff:ffff::/32"]
