"""run.py FAULTS SEED RATE SECONDS OUT: records clients of both versions and families through random faults. The rig is only the world."""
import contextlib
import json
import os
import random
import shutil
import signal
import socket
import struct
import sys
import time
from pathlib import Path

HERE = Path(__file__).resolve().parent
sys.path.insert(0, str(HERE.parents[1] / "faults"))
from rig.mesh import Mesh, Service  # noqa: E402
from rig.network import cut, drop, heal, link, stop_dropping  # noqa: E402
from rig.shell import background, inside, now, sh, spawn, together, until  # noqa: E402

CAP = 80
FIN, RST = 1, 4
SO_RCVBUFFORCE = 33
SETTING = os.environ.get("SETTING", "application_http2")
SPEAKS_HTTP2 = SETTING == "application_http2"
IPV6_APPLICATION = "fd00:77::c17"
SERVICES = [Service(port=443, tls="tls"), Service("rpc", 8443, (8082,), "tls"), Service("links", 25, (8083,), lines='protocol = "tcp"')]
SETTINGS = "[gateway.service.rpc]\nhttp2 = true\napplication_http2 = true\n[gateway.service.links]\nproxy_protocol = true\n"
NGINX = """
daemon off; user root; worker_processes 2; pid nginx.pid;
events { worker_connections 4096; }
http {
    access_log off; client_body_temp_path bodies; proxy_temp_path answers;
    fastcgi_temp_path unused; uwsgi_temp_path unused; scgi_temp_path unused;
    server {
        listen 8080 http2; keepalive_requests 20;
        location / {
            proxy_pass http://127.0.0.1:8081; proxy_http_version 1.1; proxy_next_upstream off;
            proxy_request_buffering off; proxy_set_header X-Read-At $msec;
        }
    }
}
"""
faults, seed, rate, seconds, out = sys.argv[1:]
if os.getpid() != 1:
    os.makedirs(out)
    os.execvp("unshare", ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc", sys.executable, "-B", *sys.argv])
os.chdir(out)
sh("mount -t tmpfs tmpfs /run; ip link set lo up")
record = open("world.jsonl", "a", buffering=1)


def log(kind, **fields):
    record.write(json.dumps({"kind": kind, "t": now(), **fields}) + "\n")


def start():
    """Origin a has Node, b has nginx, and c has a fickle server at an IPv6 address."""
    mesh = Mesh({"a": ["a1", "a2"], "b": ["b1", "b2", "b3"], "c": ["c1"]}, controllers=3, sites={"s1": [link(1, prefer=200)], "s2": [link(2)]},
                services=SERVICES, cap=CAP, own_applications=True, ipv6=True,
                extra=SETTINGS + f"[gateway.service.payments]\nhttp2 = true\n{SETTING} = true\n" * (SETTING != "none"))
    sh(f"ip -n app-c address add {IPV6_APPLICATION}/64 dev back; ip -n c1 address add fd00:77::c1/64 dev back")
    mesh.edit = lambda text: text.replace(f"{mesh.address['app-c']}:", f"[{IPV6_APPLICATION}]:")
    mesh.servers = {}
    for origin, kind in zip("abc", ("plain", "behind", "fickle") if SPEAKS_HTTP2 else ("http1", "behind", "http1")):
        Path(f"address-{origin}").write_text(IPV6_APPLICATION if origin == "c" else mesh.address[f"app-{origin}"])
        mesh.servers[origin] = spawn(f"app-{origin}", f"node {HERE}/application.js {origin} {kind}", f"app-{origin}")
        spawn(f"links-{origin}", f"node {HERE}/links.js serve {origin}", f"app-{origin}")
    Path("nginx.conf").write_text(NGINX if SPEAKS_HTTP2 else NGINX.replace(" http2", ""))
    mesh.nginx = spawn("nginx", "nginx -e stderr -p . -c nginx.conf", "app-b")
    mesh.hidden = [IPV6_APPLICATION, "fd00:77::c1", *(mesh.address[name] for name in [*mesh.gateways(), "app-a", "app-b"])]
    return mesh.up()


def note_end_of_link(family, frame):
    """Notes a FIN or reset on its way to a link's reader, by the address and port that opened that connection."""
    protocol, addresses, tcp = (frame[23], frame[26:34], frame[34:]) if family == 0x800 else (frame[20], frame[22:54], frame[54:])
    if family not in (0x800, 0x86dd) or protocol != 6 or not tcp[13] & (FIN | RST):
        return
    half, (from_port, to_port) = len(addresses) // 2, struct.unpack("!HH", tcp[:4])
    if from_port == 25 or to_port == 8083:
        source, port = (addresses[half:], to_port) if from_port == 25 else (addresses[:half], from_port)
        log("fin" if tcp[13] & FIN else "rst", source=source.hex(), port=port)


def frames_reaching(host, device):
    with inside(host):
        wire = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
        wire.bind((device, 3))
    wire.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 256 << 20)
    while True:
        frame, (_, family, direction, *_) = wire.recvfrom(2000)
        if direction != socket.PACKET_OUTGOING:
            yield family, frame


def tap_application(origin):
    for family, frame in frames_reaching(f"app-{origin}", "back"):
        note_end_of_link(family, frame)


def tap():
    """Scans what reaches the clients, but for TCP's numbers and ciphertext."""
    hidden = [socket.inet_pton(socket.AF_INET6 if ":" in each else socket.AF_INET, each) for each in mesh.hidden]
    for family, frame in frames_reaching("client", "eth0"):
        tap.frames += 1
        note_end_of_link(family, frame)
        if family == 0x800 and frame[23] == 6:
            frame = frame[26:34] + frame[14 + int.from_bytes(frame[16:18], "big"):]
        elif family == 0x86dd and frame[20] == 6:
            frame = frame[14:54] + frame[54 + int.from_bytes(frame[18:20], "big"):]
        if any(address in frame for address in hidden):
            log("leak", frame=frame.hex())


@contextlib.contextmanager
def silent(name, dice):
    """The node says nothing meanwhile, in one of several ways."""
    way = dice.choice(["frozen", "frozen", "supervisor frozen", "cut off", "mute", "deaf", "killed"])
    log("fault", target=name, what=way)
    if way == "frozen":
        mesh.signal_all(name, signal.SIGSTOP)
    elif way == "supervisor frozen":
        mesh.processes[name].send_signal(signal.SIGSTOP)
    elif way == "cut off":
        cut(name)
    elif way == "killed":
        mesh.kill(name)
    else:  # It still reaches its application.
        drop(name, "meta l4proto udp", "output" if way == "mute" else "input")
    yield
    log("fault", target=name, what="back")
    mesh.signal_all(name, signal.SIGCONT)
    if way == "cut off":
        heal(name)
    elif way in ("mute", "deaf"):
        stop_dropping(name)
    revive(name)


def revive(name):
    if mesh.processes[name].poll() is not None:
        mesh.kill(name)
        mesh.start(name)


def hand_over(name):
    log("fault", target=name, what="hand-over")
    mesh.processes[name].send_signal(signal.SIGUSR2)


def outage(one, other, dice):
    with silent(one, dice):
        time.sleep(dice.uniform(3.5, 9))


def heir_restarts(one, other, dice):
    with silent(one, dice):
        time.sleep(dice.uniform(1, 6))
        hand_over(other)
        time.sleep(dice.uniform(1.5, 6))


def swap(one, other, dice):
    with silent(one, dice):
        time.sleep(dice.uniform(5, 7))
    time.sleep(dice.uniform(0, 2))
    outage(other, one, dice)


def cut_short(one, other, dice):
    hand_over(one)
    time.sleep(dice.uniform(1.8, 3.5))
    with silent(one, dice):
        time.sleep(dice.choice([0.1, 1, 5, 7]))


def successor_dies(one, other, dice):
    """It has been left unread requests, which its sibling must not inherit."""
    mesh.signal_all(f"app-{one[0]}", signal.SIGSTOP)
    log("fault", target=f"app-{one[0]}", what="frozen")
    time.sleep(0.6)
    hand_over(one)
    time.sleep(dice.uniform(3, 14))
    with silent(one, dice):
        time.sleep(6)
        mesh.signal_all(f"app-{one[0]}", signal.SIGCONT)
        log("fault", target=f"app-{one[0]}", what="back")
        time.sleep(dice.uniform(0, 2))


def both_restart(one, other, dice):
    hand_over(one)
    time.sleep(dice.uniform(0, 2))
    hand_over(other)
    time.sleep(5)


def server_freezes(one, other, dice):
    mesh.signal_all(f"app-{one[0]}", signal.SIGSTOP)
    log("fault", target=f"app-{one[0]}", what="frozen")
    time.sleep(dice.uniform(0.6, 2))
    dice.choice([outage, heir_restarts, cut_short])(one, other, dice)
    mesh.signal_all(f"app-{one[0]}", signal.SIGCONT)
    log("fault", target=f"app-{one[0]}", what="back")


def loses_disk(one, other, dice):
    """Not at origin b, so that the ledger keeps a majority of its disks."""
    disk = dice.choice(["old", "empty"]) if one[0] != "b" else "kept"
    log("fault", target=one, what=f"killed, disk {disk}")
    mesh.kill(one, wipe=disk != "kept")
    if disk != "kept":
        shutil.rmtree(f"/run/{one}")
        sh(f"cp -a old-{one} state-{one}" if disk == "old" else f"mkdir state-{one}")
    time.sleep(dice.choice([0.1, 3, 6]))
    mesh.start(one)
    log("fault", target=one, what="back")
    time.sleep(4)


def shard_fails(one, other, dice):
    shard, pause = dice.choice(mesh.workers(one)), dice.choice([0, 0, 1, 6])
    log("fault", target=one, what="shard frozen" if pause else "shard killed")
    with contextlib.suppress(ProcessLookupError):
        os.kill(shard, signal.SIGSTOP if pause else signal.SIGKILL)
        time.sleep(pause)
        os.kill(shard, signal.SIGCONT)
    log("fault", target=one, what="back")


def heirs_shard_fails(one, other, dice):
    with silent(one, dice):
        time.sleep(dice.uniform(4, 6))
        shard_fails(other, one, dice)


def trouble(group):
    dice, nodes = random.Random(seed + group), (mesh.origins | {"sites": list(mesh.sites), "controllers": mesh.controllers})[group]
    kinds = {"none": [], "restarts": [both_restart], "heirs": [heir_restarts, swap, successor_dies, server_freezes],
             "shares": [outage, heir_restarts, heir_restarts, swap, cut_short, cut_short, both_restart, server_freezes],
             "disks": [loses_disk, loses_disk, outage, cut_short], "shards": [shard_fails, heirs_shard_fails],
             "nodes": [outage, loses_disk]}[faults]
    while kinds and now() < end - 12:
        dice.choice(kinds)(*dice.sample(nodes, 2), dice)
        time.sleep(dice.uniform(3, 9))
        for name in nodes:
            revive(name)


def upkeep():
    """Reloads nginx, moves the clients between the sites, and notes who has inherited."""
    for turn in range(int(seconds)):
        time.sleep(1)
        if turn % 3 == 0:
            mesh.nginx.send_signal(signal.SIGHUP)
        if turn % 20 == 19:
            mesh.router.force_route(2 - turn // 20 % 2)
        for name in mesh.origins["a"] + mesh.origins["b"] if turn % 2 else []:
            background(lambda name: log("share", target=name, cap=mesh.local(name).get("cap")), name)


mesh = start()
until(lambda: mesh.client(ipv6=True).ask_once(timeout=2).status == 200, 20)
for node in [*mesh.origins["a"], *mesh.sites, *mesh.controllers]:
    mesh.signal_all(node, signal.SIGSTOP)
    sh(f"cp -a state-{node} old-{node}")
    mesh.signal_all(node, signal.SIGCONT)
log("start", cap=CAP, hidden=mesh.hidden, gateways={mesh.address[name]: name for name in mesh.gateways()} | {"fd00:77::c1": "c1"})
tap.frames, end = 0, now() + int(seconds)
client = spawn("client", f"node {HERE}/client.js {rate} {seconds}", "client")
spawn("calls", f"{sys.executable} {HERE}/calls.py {int(rate) // 20} {seconds}", "client")
spawn("links", f"node {HERE}/links.js open {int(seconds) - 10}", "client")
background(tap)
for each in "abc":
    background(tap_application, each)
background(upkeep)
time.sleep(8)
together(trouble, ["sites", "controllers"] if faults == "nodes" else "ab")
log("end", client=client.wait(), frames=tap.frames, servers=[each.poll() for each in mesh.servers.values()], status=mesh.ctl("status").text)
mesh.kill(*mesh.nodes())
sh("rm -rf state-* old-*")
os._exit(0)
