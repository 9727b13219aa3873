"""What the programs of this check agree on: the record, the answers, and the ports that rules cover."""
import hashlib
import json
import time
from pathlib import Path
from typing import Any

SERVICE = "203.0.113.10"
TLS_PORT, PLAIN_PORT = 8443, 8080
PLAIN_NETWORKS = (1, 3, 13)
CAP = 120
SITES = 6
APPLICATIONS = [f"10.229.102.{131 + i}" for i in range(3)]
GATEWAYS = [f"10.213.102.{131 + i}" for i in range(6)]
HIDDEN = APPLICATIONS + GATEWAYS
# The write of step S drops the source ports PROBED + S - WINDOW to PROBED + S, and DOOMED to DOOMED + S.
STEPS_PER_S = 2
PROBED, DOOMED, WINDOW, CONTROL = 20000, 10000, 100, 19000
MIXED = range(5000, 9000)  # The source ports of the connections that a `mix` line opens, and a `lose` line hits.

# The lines of a schedule that this check plays itself, and the lab knows nothing of.
OWN_LINES = ("burst", "rush", "slow", "freeze", "dead", "nginx", "freeze_workers", "service", "mix", "lose")
TIMEOUTS = ("TimeoutError", "over")  # The client gave up on a request, or the run ended while it waited.

Record = dict[str, Any]


def planned(plan: Record, action: str) -> list[list[float]]:
    """The numbers of each such line: its start, its end, and the rest."""
    return [[float(start), float(start) + float(seconds), *map(float, rest)]
            for start, _, seconds, *rest in (row for row in plan["schedule"] if row[1] == action)]


def configured(schedule: list[list[str]], service: str) -> dict[str, str]:
    """The settings of that service that the schedule takes from their defaults."""
    return dict(word.split("=") for row in schedule if row[1:3] == ["service", service] for word in row[3:])


class Log:
    """One JSON line a record, timed in seconds from the run's zero."""

    def __init__(self, out: str, name: str) -> None:
        self.plan = json.loads(Path(out, "plan.json").read_text())
        self.file = open(Path(out, name + ".jsonl"), "a", buffering=1)

    def now(self) -> float:
        return time.monotonic() - self.plan["zero"]

    def __call__(self, kind: str, **fields: Any) -> None:
        self.file.write(json.dumps({"kind": kind, "t": self.now(), **fields}) + "\n")


def digest(data: bytes) -> str:
    return hashlib.sha256(data).hexdigest()[:16]


def filler(seed: str, size: int) -> bytes:
    return hashlib.shake_128(seed.encode()).hexdigest(size // 2).encode()


def fields_of(head: bytes) -> dict[str, str]:
    pairs = (line.partition(":") for line in head.decode("latin-1").split("\r\n")[1:] if line)
    return {name.lower(): value.strip() for name, _, value in pairs}
