"""Hosts and wires. The test's own namespace is the backhaul's switch and the operator's machine, at 10.0.0.1.

    client (any of 100.64.0.0/10) -- router -- link N: rN 198.18.N.1 | upN 198.18.N.2 -- site -- backhaul 10.0.0.0/24

With IPv6, clients also have all of 3fff::/20, and each link's one session carries both families.
"""
import re
import socket
import struct
import sys
import time
from pathlib import Path

from .shell import background, inside, require, run, sh, spawn, until

SERVICE = "203.0.113.1"
SERVICE_IPV6 = "2001:db8:5ea::1"
PLAIN_WIRE = "tx off tso off gso off rxvlan off txvlan off"


def add_host(name, address=None):
    """With an address, it is on the backhaul, through its interface `back`."""
    sh(f"ip netns add {name}; ip -n {name} link set lo up")
    sh("sysctl -qw net.ipv4.ip_forward=0 net.ipv6.conf.default.accept_dad=0", name)
    if address:
        sh(f"""ip link add to-{name} type veth peer name back netns {name}; ip link set to-{name} master hub up
               ip -n {name} address add {address}/24 dev back; ip -n {name} link set back up""")


def cut(host):
    sh(f"ip link set to-{host} nomaster")


def heal(host):
    sh(f"ip link set to-{host} master hub")


def spread(hosts, round_trip):
    """Puts those hosts so many seconds from each other on the backhaul. cut() no longer works on them.

    Returns the process that carries their packets."""
    carrier = spawn("distance", f"{sys.executable} {Path(__file__).parent}/distance.py {round_trip / 2} {' '.join(hosts)}")
    require(until(lambda: f"far-{hosts[-1]}:" in sh("ip link show master hub"), 20), "the hosts are still near")
    return carrier


def drop(host, match, hook="input"):
    """Has that host drop the packets that an nftables expression matches, until stop_dropping()."""
    sh(f"echo 'table inet faults {{ chain on_{hook} {{ type filter hook {hook} priority 0; {match} drop; }}; }}' | nft -f -", host)


def stop_dropping(host):
    sh("nft delete table inet faults", host)


def link(n, **settings):
    """A [[site.neighbour]] table for link N. `router` adds to the router's end of the session, and `prefer` ranks it."""
    return {"n": n, "name": f"t{n}", "asn": 64600 + n, "address": f"198.18.{n}.1", "local_address": f"198.18.{n}.2",
            "interface": f"up{n}"} | settings


def mac(end, n):
    return bytes([2, 0, 0, 0, end, n])


class Router:
    """The outside: one BIRD with a session on every link, and the clients behind it."""

    def __init__(self, ipv6=False):
        sh("ip link add hub address 02:00:00:00:00:01 type bridge; ip address add 10.0.0.1/24 dev hub; ip link set hub up")
        add_host("router")
        add_host("client")
        sh(f"""sysctl -qw net.ipv4.ip_forward=1 net.ipv4.conf.all.rp_filter=0 net.ipv4.conf.default.rp_filter=0
               ip link add inside type veth peer name eth0 netns client; ip address add 198.51.100.1/24 dev inside
               ip link set inside up; ethtool -K inside {PLAIN_WIRE}; ip route add 100.64.0.0/10 via 198.51.100.7""", "router")
        sh(f"""ip address add 198.51.100.7/24 dev eth0; ip link set eth0 up; ethtool -K eth0 {PLAIN_WIRE}
               ip route add default via 198.51.100.1; ip route add local 100.64.0.0/10 dev lo""", "client")
        self.config = "router id 198.18.0.1; protocol device {} protocol bfd {} protocol kernel { ipv4 { export all; }; }\n"
        self.syns_sent, self.ipv6 = 0, ipv6
        if ipv6:
            sh("""sysctl -qw net.ipv6.conf.all.forwarding=1; ip address add 2001:db8:c11::1/64 dev inside
                  ip route add 3fff::/20 via 2001:db8:c11::7""", "router")
            sh("""sysctl -qw net.ipv6.ip_nonlocal_bind=1; ip address add 2001:db8:c11::7/64 dev eth0
                  ip route add default via 2001:db8:c11::1; ip route add local 3fff::/20 dev lo""", "client")
            self.config += "protocol kernel { ipv6 { export all; }; }\n"

    def add_link(self, site, settings):
        """Before start(). The link need not be in mesh.toml yet."""
        n = settings["n"]
        sh(f"ip link add r{n} address {mac(1, n).hex(':')} type veth peer name up{n} address {mac(2, n).hex(':')} netns {site}", "router")
        for host, device, end in (("router", f"r{n}", 1), (site, f"up{n}", 2)):
            sh(f"""ip address add 198.18.{n}.{end}/24 dev {device}; ip address add 2001:db8:{n}::{end}/64 dev {device}
                   ip link set {device} up; ethtool -K {device} {PLAIN_WIRE}""", host)
        # A veth takes what XDP sends back only with GRO on, and the clients' wire takes no merged packets.
        sh(f"ethtool -K r{n} gro on; ip link set r{n} gro_max_size 1500 gro_ipv4_max_size 1500 2>/dev/null || true", "router")
        channels = "".join(f"{family} {{ import filter {{ bgp_local_pref = {settings.get('prefer', 100)}; accept; }}; export none; }};"
                           for family in ["ipv4"] + ["ipv6"] * self.ipv6)
        self.config += f"""protocol bgp l{n} {{
            local {settings['address']} as {settings['asn']}; neighbor {settings['local_address']} as 64512; {settings.get('router', '')}
            connect delay time 1; connect retry time 1; error wait time 1, 2;
            {channels} }}\n"""

    def start(self):
        Path("router.conf").write_text(self.config)
        spawn("router", "bird -f -c router.conf -s /run/router.ctl", "router")

    def birdc(self, words):
        return run(f"birdc -s /run/router.ctl {words}").text

    def routes(self, table="master4"):
        """The links that carry the mesh's route, each with its number of prepends. IPv6 is in master6."""
        found = re.findall(r"\[l(\d+) .*?BGP.as_path: ([\d ]*)", self.birdc(f"show route all table {table}"), re.S)
        return {int(n): len(path.split()) - 1 for n, path in found}

    def force_route(self, n):
        """Clients use link N whatever is announced, as networks do that have not heard yet."""
        sh(f"ip route replace {SERVICE}/32 via 198.18.{n}.2", "router")
        if self.ipv6:
            sh(f"ip route replace {SERVICE_IPV6}/128 via 2001:db8:{n}::2", "router")

    def answers_syn(self, n, source, port=80, patience=0.3):
        """Whether the site on link N answers a SYN from that address."""
        self.syns_sent += 1
        ends = socket.inet_aton(source) + socket.inet_aton(SERVICE)
        tcp = struct.pack("!HHIIBBHHH", 49152, port, self.syns_sent, 0, 6 << 4, 2, 65535, 0, 0) + b"\2\4\5\xb4"
        tcp = tcp[:16] + checksum(ends + struct.pack("!HH", 6, len(tcp)) + tcp) + tcp[18:]
        ip = struct.pack("!BBHHHBBH", 0x45, 0, 20 + len(tcp), 0, 0x4000, 52, 6, 0) + ends
        with inside("router"), socket.socket(socket.AF_PACKET, socket.SOCK_RAW) as wire:
            wire.bind((f"r{n}", 0x800))
            wire.send(mac(2, n) + mac(1, n) + b"\x08\0" + ip[:10] + checksum(ip) + ip[12:] + tcp)
            end = time.monotonic() + patience
            try:
                while (left := end - time.monotonic()) > 0:
                    wire.settimeout(left)
                    frame = wire.recv(2000)
                    if frame[26:34] == ends[4:] + ends[:4] and frame[42:46] == struct.pack("!I", self.syns_sent + 1):
                        return True
            except TimeoutError:
                pass
        return False

    def narrow(self, n, mbit):
        """Makes link N an Ethernet wire of that speed. BGP and sFlow go past its queue, as a router's own packets do."""
        sh(f"""tc qdisc add dev r{n} root handle 1: stab overhead 24 linklayer ethernet htb
               tc class add dev r{n} parent 1: classid 1:1 htb rate {mbit}mbit quantum 1600
               tc qdisc add dev r{n} parent 1:1 handle 2: pfifo limit 20
               tc filter add dev r{n} parent 1: protocol ip u32 match ip dst {SERVICE}/32 flowid 1:1""", "router")

    def queue(self, n):
        """The packets that a narrowed link has sent and dropped."""
        found = re.search(r"pfifo 2:.*?(\d+) pkt \(dropped (\d+)", sh(f"tc -s qdisc show dev r{n}", "router"), re.S)
        return int(found[1]), int(found[2])

    def send_sflow(self, settings, every):
        """Sends a narrowed link's counters from now on. Returns the growing list of the times at which it did."""
        n, times = settings["n"], []
        with inside("router"):
            out = socket.socket(socket.AF_INET6 if ":" in settings["address"] else socket.AF_INET, socket.SOCK_DGRAM)
        out.bind((settings["address"], 0))

        def send():
            for turn in range(1, 2000):
                sent, dropped = self.queue(n)
                port = struct.pack("!IIQIIQIIIIIIQIIIIII", 7, 6, 10**10, 1, 3, *[0] * 8, sent, 0, 0, dropped, 0, 0)
                sample = struct.pack("!IIIII", turn, 7, 1, 1, len(port)) + port
                head = struct.pack("!II4sIIIIII", 5, 1, bytes([198, 18, n, 1]), 0, turn, turn * 1000, 1, 2, len(sample))
                out.sendto(head + sample, (settings["local_address"], 6343))
                times.append(time.monotonic())
                time.sleep(every)
        background(send)
        return times

    def flood(self, frame_bytes, mbit, seconds):
        """UDP to the service by the best route, at that many Mbit/s of wire."""
        rate = mbit * 1e6 / 8 / (frame_bytes + 24)
        return spawn("flood", f"{sys.executable} {Path(__file__).parent}/flood.py {SERVICE} {frame_bytes - 42} {rate} {seconds}", "client")

    def spoil_line(self, delay=0, loss=0, duplicates=0, reordering=0):
        """Puts a bad line between the clients and the router: seconds each way, and three shares of packets."""
        spawn("line", f"{sys.executable} {Path(__file__).parent}/line.py {delay} {loss} {duplicates} {reordering}")
        sh("timeout 20 sh -c 'until ip route | grep -q \"dev line\"; do sleep 0.1; done'", "router")


def checksum(data):
    total = sum(struct.unpack(f"!{len(data) // 2}H", data))
    while total >> 16:
        total = (total & 0xffff) + (total >> 16)
    return struct.pack("!H", ~total & 0xffff)
