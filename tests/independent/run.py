"""Plays this machine's part of a schedule, and records it in OUT/machine-N. The lab is only the world."""
import argparse
import itertools
import json
import re
import socket
import subprocess
import sys
import threading
import time
from pathlib import Path
from typing import Any, Callable

from common import APPLICATIONS, CAP, GATEWAYS, OWN_LINES, PLAIN_PORT, SERVICE, SITES, TLS_PORT, Log, configured

HERE = Path(__file__).resolve().parent
PLACES = [[40.0, -95.0], [50.0, 10.0], [22.0, 110.0]]
NETWORKS = [0, 1, 2, 3, 5, 10, 13, 18, 21, 24]
WORLD = [f"sites.count={SITES}", "internet.networks=200", "rules.initial=0", "rules.changes_per_s=0",
         "clients.connections=1000", "clients.rps=0"]
# What a schedule can do on a node's host, beside the lab's own events.
SIGNALS = {
    "reload": ("HUP", r"seawall (site|gateway|controller) "),
    "handover": ("USR2", r"seawall (site|gateway) "),
    "kill_shard": ("KILL", r"gateway-shard$"),
    "freeze_shard": ("STOP", r"gateway-shard$"),
    "kill_bird": ("KILL", r"^\S*bird "),
    "kill_etcd": ("KILL", r"^\S*etcd\b"),
}
DISK_WORK = {
    "small_disk": 'cd "$0" && mount -t tmpfs -o size=400m small "$0" && cp -a . "$0"',
    "fill": 'mountpoint -q "$0" && ! head -c 401m /dev/zero >"$0/ballast"',
    "free": 'rm "$0/ballast"',
}
CHORES = [*SIGNALS, *DISK_WORK]

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("schedule", type=Path)
parser.add_argument("out", type=Path)
parser.add_argument("--machines", default="127.0.0.1:7700", help="ADDRESS:PORT of each; the next port is used too")
parser.add_argument("--machine", type=int, default=0, help="which of them this is; the first has the clients")
parser.add_argument("--start", type=float, default=time.time() + 40, help="time zero, in seconds since 1970")
parser.add_argument("--disks", help="keeps the nodes' disks, so that the same command rejoins after a power cut")
options = parser.parse_args()
OUT = options.out.resolve() / f"machine-{options.machine}"
MACHINES = [(host, int(port)) for host, port in (each.split(":") for each in options.machines.split(","))]
LAB = f"independent-{MACHINES[options.machine][1]}"
over = threading.Event()
last_heard: dict[int, float] = {}


def lab(command: str, *words: str) -> subprocess.CompletedProcess:
    return subprocess.run(["seawall-lab", command, "--lab", LAB, *words], capture_output=True, text=True, check=False)


def background(work: Callable[..., None], *arguments: Any) -> threading.Thread:
    thread = threading.Thread(target=work, args=arguments, daemon=True)
    thread.start()
    return thread


def settings(rows: list[list[str]]) -> str:
    """The lab's own service, which only it uses, and two more in front of application.py."""
    tls = "certificate = '/run/lab/mesh/service.pem'\nkey = '/run/lab/mesh/service.key'\n"
    text = "".join(f"[[service]]\nname = '{name}'\naddress = '{SERVICE}'\nport = {port}\n{keys}"
                   for name, port, keys in (("payments", 443, tls), ("secure", TLS_PORT, tls), ("plain", PLAIN_PORT, "")))
    for name in ("secure", "plain"):
        text += f"[gateway.service.{name}]\n" + "".join(f"{key} = {value}\n" for key, value in configured(rows, name).items())
    for i, address in enumerate(APPLICATIONS):
        text += (f"[[origin]]\nname = 'origin-{i}'\ncap_rps = {CAP}\nlocation = {PLACES[i]}\n"
                 f"applications = {{ payments = ['{address}:8080'], secure = ['{address}:9090'], "
                 f"plain = ['{address}:9090'] }}\n")
        for g in (2 * i, 2 * i + 1):
            text += f"[[origin.gateway]]\nname = 'gateway-{g}'\naddress = '{GATEWAYS[g]}'\n"
    return text


def overrides(rows: list[list[str]]) -> list[str]:
    """The schedule's attacks and events, as keys of the lab's scenario."""
    keys = [*WORLD, f"duration_s={float(rows[-1][0]) + 100}", *(key for row in rows if row[1] == "set" for key in row[2:])]
    for i, (moment, _, *words) in enumerate(row for row in rows if row[1] == "attack"):
        keys += [f"attack.{i}.{word}" for word in (f"start_s={moment}", *words)]
    events = [row for row in rows if row[1] not in ("attack", "set", "ctl", "end", *OWN_LINES, *CHORES)]
    for i, (moment, action, *words) in enumerate(events):
        keys += [f"event.{i}.{word if '=' in word else 'target=' + word}"
                 for word in (f"at_s={moment}", f"do={action}", *words)]
    return [word for key in keys for word in ("--set", key)]


def program(place: list[str], name: str, *words: str) -> None:
    result = lab("exec", *place, "--", sys.executable, "-B", str(HERE / name), str(OUT), *words)
    if "Traceback" in result.stderr:
        print(name, *words, result.stderr[-600:], file=sys.stderr)


def keep_running(kind: str, index: int, name: str) -> None:
    while not over.wait(0.5):
        program(["--node", f"{kind}-{index}"], name, str(index))


def watch_routes(rows: list[list[str]]) -> None:
    """One question at a time, because the lab plays no event while it is answering. Few, if nothing can move a route."""
    moving = any(re.search("attack|shift|site:|controller:|origin:all", " ".join(row)) for row in rows)
    log = Log(str(OUT), "routes")
    for network in itertools.cycle(NETWORKS):
        time.sleep(0.15 if moving else 1)
        shown = lab("show", "--network", str(network), "--json")
        if shown.returncode == 0:
            log("route", network=network, site=json.loads(shown.stdout)["network"]["site"])


def beacons(link: socket.socket) -> None:
    """Ten datagrams a second to each other machine. They show the judge the clocks' offsets, and every outage."""
    log = Log(str(OUT), "beacons")

    def listen() -> None:
        while True:
            sender, sent = json.loads(link.recv(100))
            last_heard[sender] = log.now()
            log("beacon", sender=sender, sent=sent)

    background(listen)
    while not over.wait(0.1):
        for host, port in set(MACHINES) - {MACHINES[options.machine]}:
            link.sendto(json.dumps([options.machine, log.now()]).encode(), (host, port + 1))


def send_signal(node: str, signal: str, command: str, seconds: str = "") -> subprocess.CompletedProcess:
    """To one process of that node, whose host has process ids of its own. It prints the id, and wakes it after `seconds`."""
    rows = lab("exec", "--node", node, "--", "ps", "-o", "pid=,args=", "-e").stdout.splitlines()
    ids = [pid for pid, line in (row.split(maxsplit=1) for row in rows) if re.search(command, line)]
    wake = f" && sleep {seconds} && (kill -CONT $1 2>/dev/null || true)" if seconds else ""
    return lab("exec", "--node", node, "--", "sh", "-c", f"kill -{signal} $1 && echo $1{wake}", "sh", *ids[:1])


def act(log: Log, moment: float, action: str, words: list[str], names: dict[str, str]) -> None:
    time.sleep(moment - log.now())
    if action == "ctl":
        result = lab("ctl", *words)
    elif action in DISK_WORK:
        name = names[words[0]]
        result = lab("exec", "--node", name, "--", "sh", "-c", DISK_WORK[action], f"/run/lab/disks/{name}")
    else:
        result = send_signal(names[words[0]], *SIGNALS[action], *words[1:])
    log("chore", began=moment, action=action, target=words[0], rc=result.returncode,
        said=(result.stdout + result.stderr).strip())


def play(rows: list[list[str]], world: subprocess.Popen) -> None:
    log = Log(str(OUT), "world")
    while (shown := lab("show", "--json")).returncode:
        if world.poll() is not None:
            sys.exit(f"the lab did not start: see {OUT / 'lab.txt'}")
        time.sleep(0.3)
    names = {node["target"]: node["name"] for node in json.loads(shown.stdout)["nodes"]}
    log("hosts", targets=list(names))
    for origin in range(len(APPLICATIONS)):
        if f"gateway:{2 * origin}" in names:
            background(keep_running, "application", origin, "application.py")
    for gateway in range(len(GATEWAYS)):
        if f"gateway:{gateway}" in names:
            background(keep_running, "gateway", gateway, "homes.py")
    for moment, action, *words in rows:
        here = options.machine == 0 if action == "ctl" else action in CHORES and words[0] in names
        if here and float(moment) > log.now():
            background(act, log, float(moment), action, words, names)
    if options.machine:
        while world.poll() is None and (log.now() < log.plan["end"] or log.now() - last_heard.get(0, 0) < 3):
            time.sleep(1)  # The first machine falls silent when its clients have finished.
        return
    time.sleep(max(0, -3 - log.now()))
    background(program, ["--node", "console-0"], "writer.py")
    background(watch_routes, rows)
    for client in [background(program, ["--network", str(n)], "client.py", str(n)) for n in NETWORKS]:
        client.join()
    (OUT / "status.txt").write_text(lab("ctl", "--", "status").stdout)


def main() -> None:
    # The port names the lab, so a run that cannot have it must stop before it acts on another run's.
    link = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    link.bind((MACHINES[options.machine][0], MACHINES[options.machine][1] + 1))
    rows = [line.split() for line in options.schedule.read_text().splitlines() if line and line[0] != "#"]
    if not (options.disks and OUT.exists()):
        OUT.mkdir(parents=True)
        (OUT / "settings.toml").write_text(settings(rows))
        (OUT / "scenario.toml").write_text(f"name = '{options.schedule.stem}'\n")
        (OUT / "plan.json").write_text(json.dumps({
            "zero": time.monotonic() + options.start - time.time(), "end": float(rows[-1][0]), "networks": NETWORKS,
            "machine": options.machine, "machines": len(MACHINES), "schedule": rows}))
    background(beacons, link)
    with open(OUT / "lab.txt", "a") as said:
        world = subprocess.Popen(
            ["seawall-lab", "node", OUT / "scenario.toml", "--lab", LAB, "--out", OUT / "lab", "--witnesses", "1",
             "--machines", options.machines, "--machine", str(options.machine), "--start", str(options.start),
             "--settings", OUT / "settings.toml", *(["--disks", options.disks] if options.disks else []),
             *overrides(rows)], stdout=said, stderr=said)
    try:
        play(rows, world)
    finally:
        over.set()
        lab("down")


main()
