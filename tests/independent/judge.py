"""Judges a record: judge.py OUT. Exits with 1 if a promise is broken."""
import bisect
import json
import sys
from collections import Counter, defaultdict
from pathlib import Path
from typing import Any

from common import CAP, CONTROL, DOOMED, HIDDEN, PROBED, WINDOW, Record

History = dict[str, list[Record]]


def group(records: list[Record], key: str) -> dict[Any, list[Record]]:
    groups = defaultdict(list)
    for record in records:
        groups[record[key]].append(record)
    return groups


def load(out: str) -> History:
    records = [json.loads(line) for path in Path(out).glob("*.jsonl") for line in path.read_text().splitlines()]
    zero = json.loads(Path(out, "plan.json").read_text())["zero"]
    for line in Path(out, "lab/history/lab.jsonl").read_text().splitlines():
        if heard := json.loads(line).get("announcement"):
            records.append({"kind": "announcement", "t": heard["at"] / 1e9 - zero, **heard})
    return group(sorted(records, key=lambda r: r["t"]), "kind")


class Judge:
    def __init__(self, history: History) -> None:
        self.h = history
        self.counts: Counter = Counter()
        self.violations: dict[str, list] = defaultdict(list)
        self.sends = {s["attempt"]: s for s in history["send"]}
        self.answers = {a["attempt"]: a for a in history["answer"]}
        self.received = {r["attempt"]: r for r in history["receipt"]}
        self.closes = {c["conn"]: c for c in history["close"]}
        self.sent_on = group(history["send"], "conn")
        self.routes = group(history["route"], "network")
        for check in (self.whole, self.once, self.order, self.rules, self.open_rules, self.cap, self.hidden,
                      self.survival):
            check()

    def expect(self, holds: Any, violation: str, *evidence: Any) -> None:
        if not holds:
            self.violations[violation].append(evidence)

    def origin_fault(self, start: float, end: float) -> bool:
        """Whether a gateway's fault, or the 10 s after it, overlaps that time."""
        for fault in self.h["fault"]:
            if fault["words"][1].startswith(("gateway", "origin")):
                lasts = sum(float(word[6:]) for word in fault["words"] if word.startswith("for_s="))
                if fault["began"] + 20 * ("disk=old" in fault["words"]) <= end and start <= fault["t"] + lasts + 10:
                    return True
        return False

    def sites(self, network: int, start: float, end: float) -> set:
        """The sites of the samples in that time, and of the one on either side."""
        samples = self.routes[network]
        first, last = (bisect.bisect(samples, moment, key=lambda r: r["t"]) for moment in (start, end))
        return {r["site"] for r in samples[max(0, first - 1):last + 1]}

    def withdrawn(self, network: int, moment: float) -> bool:
        """Whether the network still sent to a site that no BGP neighbour had a route from. It may be stale."""
        for site in self.sites(network, moment - 1, moment + 1):
            links = {a["neighbour"]: a["announced"] for a in self.h["announcement"]
                     if a["site"] == site and a["t"] <= moment}
            if links and not any(links.values()):
                return True
        return False

    def whole(self) -> None:
        self.expect(len(self.h["finished"]) == len(self.routes) > 0, "0 a client did not finish")
        for fault in self.h["fault"]:
            self.expect(fault["rc"] == 0, "0 a fault was not carried out", fault)
        self.counts["0 events"] = len(self.h["fault"])

    def once(self) -> None:
        receipts = group(self.h["receipt"], "id")
        for same in receipts.values():
            self.expect(len(same) == 1, "1 duplicate", *same)
            self.expect(self.sends.get(same[0]["attempt"], {}).get("body") == same[0]["body"], "1 changed", same[0])
        acknowledged = [a for a in self.h["answer"] if not a["own"]]
        for answer in acknowledged:
            same = receipts.get(answer["id"])
            self.expect(same, "1 lost", answer)
            if same and not answer["replaced"]:
                intact = self.sends[answer["attempt"]]["leak"] or answer["answer"] == same[0]["answer"]
                self.expect(intact and answer["nonce"] == same[0]["nonce"], "1 wrong answer", answer, same[0])
        self.counts["1 acknowledged requests"] = len({a["id"] for a in acknowledged})
        self.counts["1 keys sent more than once"] = sum(len(s) > 1 for s in group(self.h["send"], "id").values())
        self.counts["1 replayed answers"] = sum(a["replayed"] for a in acknowledged)
        self.counts.update(f"1 own answer {a['own']}" for a in self.h["answer"] if a["own"])

    def order(self) -> None:
        for sends in self.sent_on.values():
            for first, second in zip(sends, sends[1:]):
                if second["attempt"] in self.received:
                    self.expect(first["attempt"] in self.received or first["attempt"] in self.answers, "1 hole", first)
                    self.counts["1 pipelined pairs"] += self.answers.get(first["attempt"], first)["t"] > second["t"]
            times = [self.received[s["attempt"]]["t"] for s in sends if s["attempt"] in self.received]
            self.expect(times == sorted(times), "1 reordering", sends[0]["conn"])

    def owed(self, moment: float) -> int:
        """The newest step that was acknowledged 2 s before."""
        return max((a["step"] for a in self.h["ack"] if a["t"] + 2 < moment), default=-1000)

    def rules(self) -> None:
        acks = self.h["ack"]
        self.counts["2 acknowledged writes"] = len(acks)
        self.counts["2 longest wait for an acknowledgement, s"] = round(max(a["t"] - a["submitted"] for a in acks), 1)
        for first, second in zip(acks, acks[1:]):
            self.expect(first["version"] < second["version"], "2 version reused", first, second)
        passed: dict[tuple, dict[int, float]] = defaultdict(dict)
        for reply in self.h["passed"]:
            passed[reply["network"], reply["round"]].setdefault(reply["port"], reply["t"])
        for network, rounds in group(self.h["round"], "network").items():
            dropped: list[set] = []
            lifted = 0
            for each in rounds:
                replies, owed = passed[network, each["round"]], self.owed(each["t"])
                whole = CONTROL in replies and CONTROL + 1 in replies
                dropped.append(set(each["ports"]) - set(replies) if whole else set())
                for port in each["ports"][1:-1]:
                    submitted = max((s["step"] for s in self.h["submit"] if s["t"] < replies[port]),
                                    default=0) if port in replies else owed
                    covered = submitted - WINDOW <= port - PROBED <= owed
                    self.counts["2 SYNs owed a drop, in answered rounds"] += covered and whole
                    if covered and port in replies:
                        excused = self.withdrawn(network, each["t"]) or self.withdrawn(network, replies[port])
                        self.counts["2 of those, passed by a withdrawn site"] += excused
                        self.expect(excused, "2 stale site", each, port, owed)
                    if len(dropped) > 2 and port in dropped[-2] & dropped[-3] and port - PROBED >= submitted - WINDOW:
                        self.counts["2 SYNs after two drops"] += 1
                        moved = port in replies and len(self.sites(network, each["t"] - 2, each["t"] + 2)) > 1
                        self.expect(port not in replies or moved, "2 rollback", each, port)
                if not whole:
                    lifted = 0  # On a full link a missing answer shows nothing.
                elif each["ports"][-2] - PROBED < owed - WINDOW:
                    self.counts["2 SYNs owed a pass"] += 1
                    lifted = 0 if each["ports"][-2] in replies else lifted + 1
                    self.expect(lifted < 4 or self.withdrawn(network, each["t"]), "2 lifted rule enforced", each)

    def open_rules(self) -> None:
        for opened in self.h["open"]:
            if opened["role"] == "doomed":
                late = [s for s in self.sent_on[opened["conn"]] if opened["port"] - DOOMED <= self.owed(s["t"])]
                arrived = [s["attempt"] in self.received for s in self.sent_on[opened["conn"]]]
                self.counts["2 open connections served, then stopped"] += any(arrived) and not arrived[-1]
                for send in late:
                    self.expect(send["attempt"] not in self.received or self.withdrawn(opened["network"], send["t"]),
                                "2 blocked connection served", send)

    def cap(self) -> None:
        for origin, arrivals in group(self.h["arrival"], "origin").items():
            times = [a["t"] for a in arrivals]
            most, moment = max((bisect.bisect_left(times, t + 1) - i, t) for i, t in enumerate(times))
            self.counts[f"3 busiest second at origin {origin}"] = most
            self.expect(most <= CAP, "3 over the cap", origin, most, moment)
        for answer in self.h["answer"]:
            if answer["status"] == 503:
                self.counts["3 refused requests"] += 1
                self.expect(answer["retry_after"], "3 no Retry-After", answer)
                self.expect(answer["attempt"] not in self.received, "3 refused but received", answer)
        for attempts in group(self.h["send"], "id").values():
            got = [self.answers.get(s["attempt"], {}) for s in attempts]
            if len(got) > 1 and got[0].get("status") == 503 and got[0]["t"] < attempts[1]["t"]:
                self.counts["3 retries of a refused key"] += 1
                others = all(a.get("status") in (409, 503) for a in got)
                self.expect(not others or not any(a["own"] == "key_outcome_lost" for a in got), "3 key used up", *got)
        self.counts.update(f"3 unopened at {u['stage']}: {u['why']}" for u in self.h["unopened"] if u["role"] != "doomed")
        for opened in self.h["open"]:
            sends, close = self.sent_on[opened["conn"]], self.closes.get(opened["conn"])
            if sends and close and opened["role"] not in ("doomed", "impatient"):
                self.counts["3 accepted connections"] += 1
                self.expect(sends[0]["attempt"] in self.answers or self.origin_fault(opened["began"], close["t"]),
                            "3 half-accepted", opened, close)

    def hidden(self) -> None:
        self.counts["4 packets scanned"] = sum(s["packets"] for s in self.h["scanned"])
        for answer in self.h["answer"]:
            self.counts["4 answers that named an address"] += bool(self.sends[answer["attempt"]]["leak"]) and not answer["own"]
            self.expect(not {a.replace("-", ".") for a in answer["addresses"]} & set(HIDDEN), "4 in an answer", answer)
        for match in self.h["match"]:
            by_chance = match["length"] == 4 and match["offset"] >= 20 and match["packet"][18:20] == "06"
            self.counts["4 four-byte matches in TCP"] += by_chance
            self.expect(by_chance, "4 in a packet", match)

    def survival(self) -> None:
        """A case is a connection that was open when its network changed site, or when its site was hit."""
        events = [(b["network"], a["t"], b["t"]) for samples in self.routes.values()
                  for a, b in zip(samples, samples[1:]) if a["site"] != b["site"]]
        for fault in self.h["fault"]:
            kind, _, pick = fault["words"][1].partition(":")
            start = fault["began"] + 20 * ("disk=old" in fault["words"])
            events += [(n, start, fault["t"]) for n in self.routes
                       if kind == "site" and (pick == "all" or int(pick) in self.sites(n, start, start))]
        lasting = group([o for o in self.h["open"] if o["role"] in ("steady", "idle")], "network")
        for network, start, end in events:
            cases = lost = 0
            for opened in lasting[network]:
                close = self.closes.get(opened["conn"], {"t": 1e9, "why": "never"})
                if opened["t"] < start < close["t"]:
                    survived = any(s["t"] > end and s["attempt"] in self.answers for s in self.sent_on[opened["conn"]])
                    excused = close["why"] in ("done", "asked") or self.origin_fault(
                        self.sent_on[opened["conn"]][-1]["t"] - 40, close["t"])
                    cases += survived or not excused
                    lost += not survived and not excused
            self.counts["5 cases"] += cases
            self.counts["5 cases lost"] += lost
            self.expect(lost <= 0.05 * cases, "5 too few survived", network, start, lost, cases)
        for opened in self.h["open"]:
            if opened["role"] not in ("doomed", "impatient"):
                why = self.closes.get(opened["conn"], {"why": "never"})["why"]
                self.counts[f"5 ended by {why}"] += 1
                self.expect(why != "TimeoutError", "5 hang", opened, self.closes.get(opened["conn"]))
                self.expect(why != "SSLError", "5 TLS failure", opened)


def main() -> int:
    judge = Judge(load(sys.argv[1]))
    for name, count in sorted(judge.counts.items()):
        print(f"{name}: {count}")
    for name, cases in sorted(judge.violations.items()):
        print(f"BROKEN {name}: {len(cases)}", *cases[:3], sep="\n    ")
    return 1 if judge.violations else 0


if __name__ == "__main__":
    sys.exit(main())
