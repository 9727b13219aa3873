"""Loads a record, and answers what the world was like at a moment: faults, routes and announcements."""
import bisect
import contextlib
import json
import subprocess
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Iterable, Iterator

from common import CONTROL, GATEWAYS, SITES, Record, planned

History = dict[str, list[Record]]
SETTLING_S = 10  # After a fault, a node has this long before it counts as in order.
LINGERING_S = 5  # After a fault, sites may act on it for this long.
FROZEN_SHARD_S = 6  # By then a frozen shard has been replaced.
RESTARTS = ("kill", "power_off", "crash", "exit", "machine")
HARMLESS = ("clock", "reload", "small_disk", "free", "shift")
FOREVER = 1e9


def group(records: Iterable[Record], key: str) -> dict[Any, list[Record]]:
    groups = defaultdict(list)
    for record in records:
        groups[record[key]].append(record)
    return groups


def lines(path: Path) -> Iterator[Record]:
    for line in path.read_text().splitlines():
        with contextlib.suppress(json.JSONDecodeError):  # A power cut may leave half a line.
            yield json.loads(line)


def machines_a_site(plan: Record) -> int:
    """What the schedule sets, or 0."""
    return next((int(word.split("=")[1]) for row in plan["schedule"] for word in row if word.startswith("sites.machines=")), 0)


def load(out: str) -> History:
    """Every machine's records, on the first machine's clock. Of the lab's own it takes faults and announcements."""
    records = []
    for folder in Path(out).glob("machine-*"):
        plan = json.loads((folder / "plan.json").read_text())
        own = [{"kind": "plan", "t": 0, **plan}, *(r for path in folder.glob("*.jsonl") for r in lines(path))]
        told = subprocess.run(["seawall-lab", "history", folder / "lab"], capture_output=True, text=True, check=True)
        for line in map(json.loads, told.stdout.splitlines()):
            own += [{**line[kind], "kind": kind, "t": line[kind]["at"] / 1e9 - plan["zero"]}
                    for kind in ("fault", "announcement") if kind in line]
        records += [{**record, "machine": plan["machine"]} for record in own]
    if machines := machines_a_site(plan):  # The lab's record numbers each machine as if it were a site.
        for record in records:
            if record["kind"] == "announcement":
                record.update(site=record["site"] // machines, neighbour=f"{record['site']}:{record['neighbour']}")
            elif record["kind"] == "fault" and record.get("target", {}).get("kind") == "site":
                record["target"]["kind"] = "machine"
    fastest: dict[tuple[int, int], float] = defaultdict(lambda: FOREVER)
    for beacon in (r for r in records if r["kind"] == "beacon"):
        way = beacon["sender"], beacon["machine"]
        fastest[way] = min(fastest[way], beacon["t"] - beacon["sent"])
    for record in records:
        record["t"] -= (fastest[0, record["machine"]] - fastest[record["machine"], 0]) / 2
    return group(sorted(records, key=lambda r: r["t"]), "kind")


@dataclass
class Outage:
    node: str
    action: str
    start: float
    end: float = FOREVER
    peers: tuple[str, ...] = ()  # Of a partition from some nodes only.
    shard: str = ""  # The process id, if only that shard of a gateway was hit.

    def fatal(self) -> bool:
        """Whether a gateway's connections may be reset for it: the gateway ended, or nobody heard it for about 3 s."""
        if self.action in ("pause", "partition", "machine", "freeze_shard"):
            return not self.peers and self.end - self.start > 3
        return self.action not in ("fill", "freeze", "dead", "drain", "exit", "degrade")

    def disabling(self) -> bool:
        """Whether a gateway is out of order. It is not while it drains, loses some packets or one shard, or misses no gateway and few sites."""
        if self.peers:
            return any(p.startswith("gateway") for p in self.peers) or sum(p.startswith("site") for p in self.peers) > 2
        return self.action not in ("drain", "degrade") and not self.shard


def nodes_of(target: Record) -> list[str]:
    kind, index = target["kind"], target["index"]
    return [f"gateway:{2 * index + i}" for i in (0, 1)] if kind == "origin" else [f"{kind}:{index}"]


class World:
    def __init__(self, history: History) -> None:
        self.h = history
        self.end = history["plan"][0]["end"]
        self.routes = group(history["route"], "network")
        self.rounds = group(history["round"], "network")
        # The first machine withdraws a silent machine's sites, but only a site's own neighbours hear it announce.
        hosts = {target: h["machine"] for h in history["hosts"] for target in h["targets"]}
        self.machines_a_site = machines_a_site(history["plan"][0])
        for site in range(SITES) if self.machines_a_site else []:
            hosts[f"site:{site}"] = hosts[f"machine:{site * self.machines_a_site}"]
        self.announcements = group((a for a in history["announcement"]
                                    if not a["announced"] or a["machine"] == hosts[f"site:{a['site']}"]), "site")
        self.passed: dict[tuple[int, int], dict[int, float]] = defaultdict(dict)
        for reply in history["passed"]:
            self.passed[reply["network"], reply["round"]].setdefault(reply["port"], reply["t"])
        self.silences = self.silent_machines()
        self.outages = self.lab_faults() + self.chores() + self.freezes() + self.machine_faults()
        self.unsettled = [self.settled(o) for o in self.outages if o.node.startswith("gateway") and o.disabling()]

    def lab_faults(self) -> list[Outage]:
        outages: list[Outage] = []
        for fault in self.h["fault"]:
            if fault["action"] in HARMLESS or "target" not in fault:
                continue
            nodes, others = nodes_of(fault["target"]), [node for other in fault["from"] for node in nodes_of(other)]
            ends = [(node, others) for node in nodes] + [(other, nodes) for other in others if not any(
                node.startswith("site") for node in (other, *nodes))]
            for node, peers in ends:
                if not fault["undone"]:
                    began = fault["t"] - 0.5  # It is recorded once it is done.
                    outages.append(Outage(node, fault["action"], began, peers=tuple(peers)))
                elif begun := [o for o in outages if (o.node, o.action, o.end) == (node, fault["action"], FOREVER)]:
                    begun[0].end = fault["t"]
        for left in (o for o in outages if o.action == "exit"):  # A drain goes on until its process has left.
            for drain in (o for o in outages if (o.node, o.action) == (left.node, "drain") and o.start < left.start):
                drain.end = max(drain.end, left.start)
            left.start -= 2  # It takes no new connection in its last 2 s.
        return outages

    def chores(self) -> list[Outage]:
        outages = []
        for chore in self.h["chore"]:
            freed = [c["t"] for c in self.h["chore"] if (c["action"], c["target"]) == ("free", chore["target"])]
            if chore["action"] not in ("ctl", *HARMLESS):
                end = max(freed) if chore["action"] == "fill" else chore["t"] + 1
                if chore["action"] == "freeze_shard":
                    end = min(chore["t"], chore["began"] + FROZEN_SHARD_S)
                shard = chore["said"] if chore["action"].endswith("_shard") else ""
                outages.append(Outage(chore["target"], chore["action"], chore["began"], end, shard=shard))
        return outages

    def freezes(self) -> list[Outage]:
        """An origin whose application is gone, or reads nothing, has no cap to offer."""
        lines = {"freeze": "freeze", "freeze_workers": "freeze", "dead": "dead"}
        return [Outage(node, action, start, end) for line, action in lines.items()
                for start, end, origin, *_ in planned(self.h["plan"][0], line)
                for node in nodes_of({"kind": "origin", "index": int(origin)})]

    def silent_machines(self) -> list[tuple[set[int], float, float]]:
        """The pairs of machines that did not hear each other for over half a second, and when."""
        silences = []
        for machine, heard in group(self.h["beacon"], "machine").items():
            for sender, beacons in group(heard, "sender").items():
                times = [b["t"] for b in beacons] + [self.end]
                silences += [({machine, sender}, a, b) for a, b in zip(times, times[1:]) if b - a > 0.55 and b > 0]
        return silences

    def machine_faults(self) -> list[Outage]:
        """A silence is the fault of the machine that the first could not hear, or else of both."""
        outages = []
        for pair, start, end in self.silences:
            away = {m for other, a, b in self.silences if 0 in other and a < start + 1 and end - 1 < b for m in other}
            for machine in (pair & away or pair) - {0}:
                targets = next(h["targets"] for h in self.h["hosts"] if h["machine"] == machine)
                restarted = sum(h["machine"] == machine and h["t"] < end + 30 for h in self.h["hosts"]) > sum(
                    h["machine"] == machine and h["t"] < start for h in self.h["hosts"])
                outages += [Outage(node, "power_off" if restarted else "machine", start, end) for node in targets]
        return outages

    def settled(self, outage: Outage) -> Outage:
        """A restarted gateway needs the controllers' quorum, and the other origins' voters, before it can settle."""
        end = outage.end
        while outage.action in RESTARTS and end < self.end + 100 and (
                not self.controller_quorum(end, end + SETTLING_S) or any(
                    o.node.startswith("gateway") and o.disabling() and o.start < end + SETTLING_S and end < o.end
                    for o in self.outages)):
            end += 0.5
        return Outage(outage.node, outage.action, outage.start, end + SETTLING_S)

    def faults(self, kind: str, start: float, end: float, settling: float = SETTLING_S) -> list[Outage]:
        return [o for o in self.outages if o.node.startswith(kind) and o.start <= end and start <= o.end + settling]

    def controller_quorum(self, start: float, end: float) -> bool:
        return len({o.node for o in self.faults("controller", start, end) if o.action != "degrade"}) < 2

    def gateways_in_order(self, start: float, end: float) -> set[int]:
        return set(range(len(GATEWAYS))) - {int(o.node[8:]) for o in self.unsettled if o.start <= end and start <= o.end}

    def origins_in_order(self, start: float, end: float) -> set[int]:
        gateways = self.gateways_in_order(start, end)
        return {g // 2 for g in gateways if g ^ 1 in gateways}

    def ledger_majority(self, start: float, end: float) -> bool:
        """Most origins vote. A gateway stands in for its sibling, if the controllers are there and that one failed by itself."""
        faults = [o for o in self.unsettled if o.start <= end and start <= o.end and o.action not in ("freeze", "dead")]
        away = {int(o.node[8:]) for o in faults}
        if len({g // 2 for g in away}) < 2:
            return True
        apart = all(abs(a.start - b.start) > SETTLING_S for a in faults for b in faults
                    if int(a.node[8:]) // 2 != int(b.node[8:]) // 2)
        ended = all(o.action in (*RESTARTS, "remove") for o in faults)
        whole = {g // 2 for g in away if g ^ 1 in away}
        return apart and ended and len(whole) < 2 and self.controller_quorum(min(o.start for o in faults), end)

    def sites(self, network: int, start: float, end: float) -> set[int]:
        """The sites of the samples in that time, and of the one on either side."""
        samples = self.routes[network]
        first, last = (bisect.bisect(samples, moment, key=lambda r: r["t"]) for moment in (start, end))
        return {r["site"] for r in samples[max(0, first - 1):last + 1]}

    def site_faults(self, network: int, start: float, end: float, settling: float = SETTLING_S) -> list[Outage]:
        sites = {f"site:{site}" for site in self.sites(network, start, end)}
        return [o for o in self.faults("site", start, end, settling) if o.node in sites]

    def machine_away(self, network: int, start: float, end: float) -> bool:
        sites = self.sites(network, start, end)
        return any(int(o.node[8:]) // self.machines_a_site in sites for o in self.faults("machine", start, end, 0))

    def announcing(self, site: int, moment: float) -> bool:
        return any({a["neighbour"]: a["announced"] for a in self.announcements[site] if a["t"] <= moment}.values())

    def withdrawn(self, network: int, moment: float) -> bool:
        """Whether the network still sent to a site that no BGP neighbour had a route from. It may be stale."""
        return any(self.announcements[site] and not self.announcing(site, moment)
                   for site in self.sites(network, moment - 1, moment + 1))

    def settling(self, site: int, start: float, end: float) -> bool:
        """Whether a withdrawal of that site may still have been on its way, which takes up to 30 s."""
        return any(max(0, start - 31) < a["t"] < end and not self.announcing(site, a["t"])
                   for a in self.announcements[site])

    def delivery(self, network: int, start: float, end: float) -> float:
        """The share of that network's probes, of those that no rule covers, that were answered."""
        rounds = self.rounds[network]
        first, last = (bisect.bisect(rounds, moment, key=lambda r: r["t"]) for moment in (start, end))
        answered = sum(port in self.passed[network, each["round"]]
                       for each in rounds[first:last] for port in (CONTROL, CONTROL + 1))
        return answered / max(1, 2 * (last - first))

    def cut_off(self, network: int, start: float, end: float) -> bool:
        """Whether that network's site may have reached no quorum. Sites relay, so a partition from some nodes is not that."""
        faults = self.site_faults(network, start, end, LINGERING_S)
        quorum = self.controller_quorum(start, end) or len(self.gateways_in_order(start, end)) > 3
        return not quorum or any(o.action in ("partition", "machine") and not o.peers for o in faults)

    def chance(self, network: int, moment: float) -> float:
        """How likely a packet sent then was to reach a site that had a quorum, and that lasted 5 s."""
        if self.cut_off(network, moment, moment + 5):
            return 0
        return min(self.delivery(network, moment - 1, moment + 1), self.delivery(network, moment + 1, moment + 5))

    def path_works(self, network: int, moment: float) -> bool:
        return self.chance(network, moment) == 1
