"""Plays one schedule: run.py SCHEDULE OUT. The lab is only the world."""
import json
import os
import subprocess
import sys
import threading
import time
from pathlib import Path

from common import APPLICATIONS, CAP, GATEWAYS, Log

HERE = Path(__file__).resolve().parent
OUT = Path(sys.argv[2]).resolve()
PLACES = [[40.0, -95.0], [50.0, 10.0], [22.0, 110.0]]
NETWORKS = [0, 1, 2, 3, 5, 10, 13, 18, 21, 24]
os.environ.setdefault("SEAWALL_LAB", f"independent-{os.getpid()}")
over = threading.Event()


def lab(*words: str) -> subprocess.CompletedProcess:
    return subprocess.run(["seawall-lab", *words], capture_output=True, text=True, check=False)


def settings() -> str:
    """The lab's origins, with the applications moved to the port of application.py."""
    text = ""
    for i, address in enumerate(APPLICATIONS):
        text += (f"[[origin]]\nname = 'origin-{i}'\ncap_rps = {CAP}\nlocation = {PLACES[i]}\n"
                 f"applications = {{ payments = ['{address}:9090'] }}\n")
        for g in (2 * i, 2 * i + 1):
            text += f"[[origin.gateway]]\nname = 'gateway-{g}'\naddress = '{GATEWAYS[g]}'\n"
    return text


def start(place: list[str], program: str, *words: str, again: bool = False) -> threading.Thread:
    def work() -> None:
        while True:
            result = lab("exec", *place, "--", sys.executable, "-B", str(HERE / program), str(OUT), *words)
            if result.stderr and not over.is_set():
                print(program, *words, result.stderr[-600:], file=sys.stderr)
            if not again or over.wait(1):
                return

    thread = threading.Thread(target=work, daemon=True)
    thread.start()
    return thread


def watch_route(network: int) -> None:
    log = Log(str(OUT), f"route-{network}")
    while not over.wait(2):
        shown = lab("show", "--network", str(network), "--json")
        if shown.returncode == 0:
            world = json.loads(shown.stdout)
            log("route", network=network, site=world["network"]["site"], flood_pps=world["flood_pps"])


def act(log: Log, words: list[str]) -> None:
    began = log.now()
    result = lab(*words) if words[0] == "ctl" else lab("do", *words)
    log("fault", began=began, words=words, rc=result.returncode, said=(result.stdout + result.stderr).strip())


def main() -> None:
    rows = [line.split() for line in Path(sys.argv[1]).read_text().splitlines() if line and line[0] != "#"]
    OUT.mkdir(parents=True)
    (OUT / "settings.toml").write_text(settings())
    up = lab("up", "--set", "sites.count=5", "--set", "internet.networks=200", "--set", "rules.initial=0",
             "--settings", str(OUT / "settings.toml"), "--hours", "0.2", "--out", str(OUT / "lab"))
    if up.returncode:
        sys.exit(up.stderr)
    try:
        (OUT / "plan.json").write_text(json.dumps({
            "zero": time.monotonic() + 6, "end": float(rows[-1][0]), "networks": NETWORKS,
            "bursts": [[float(r[0]), float(r[0]) + float(r[2])] for r in rows if r[1] == "burst"]}))
        log = Log(str(OUT), "world")
        for i in range(len(APPLICATIONS)):
            start(["--node", f"application-{i}"], "application.py", str(i), again=True)
        start(["--node", "console-0"], "writer.py")
        clients = [start(["--network", str(n)], "client.py", str(n)) for n in NETWORKS]
        for network in NETWORKS:
            threading.Thread(target=watch_route, args=[network], daemon=True).start()
        for moment, *words in rows:
            if words[0] not in ("burst", "end"):
                threading.Timer(float(moment) - log.now(), act, [log, words]).start()
        for client in clients:
            client.join()
        (OUT / "status.txt").write_text(lab("ctl", "--", "status").stdout)
    finally:
        over.set()
        lab("down")


main()
