"""Judges a record: judge.py OUT. Exits with 1 if a promise is broken."""
import bisect
import math
import sys
from collections import Counter, defaultdict
from ipaddress import ip_address
from typing import Any

from common import (CAP, CONTROL, DOOMED, GATEWAYS, HIDDEN, OWN_LINES, PROBED, SERVICE, TIMEOUTS, WINDOW, Record, digest,
                    filler, planned)
from world import FOREVER, LINGERING_S, History, Outage, World, group, load

UNJUDGED = ("doomed", "impatient")  # Connections that a rule stops, or that give up early on purpose.
CUTS = ("ConnectionResetError", "BrokenPipeError", "IncompleteReadError")
CASES = ("1 acknowledged requests", "1 replayed answers", "1 pipelined pairs", "1 declined attempts",
         "1 repeats by a stranger", "1 requests run away from home", "2 SYNs owed a drop, on a clean path",
         "3 refusals", "3 spans of 5 s with excess demand", "4 answers that named an address", "5 cases", "5 cut answers")
SHARE = CAP / 2  # Of one gateway.
LONGEST_ROUND_TRIP_S = 0.5  # From a client through a site to an origin, by the lab's delays.
LOSSY = " on a lossy path"
MACHINE_AWAY = " while a machine of that site was away"


def count(times: list[float], start: float, end: float) -> int:
    return bisect.bisect_left(times, end) - bisect.bisect_left(times, start)


def enough_survived(fates: Counter) -> bool:
    return fates["lost"] <= 0.05 * (fates.total() - fates["no case"])


class Judge:
    def __init__(self, history: History) -> None:
        self.h = history
        self.counts: Counter = Counter()
        self.violations: dict[str, list] = defaultdict(list)
        self.sends = {s["attempt"]: s for s in history["send"]}
        self.answers = {a["attempt"]: a for a in history["answer"]}
        self.received = {r["attempt"]: r for r in history["receipt"] + history["declined"]}
        self.closes = {c["conn"]: c for c in history["close"]}
        self.sent_on = group(history["send"], "conn")
        self.world = World(history)
        self.opened = {o["conn"]: o for o in history["open"]}
        self.gateway_of, self.shard_of = self.homes()
        self.refusals = self.list_refusals()
        # Demand is what was served or refused, at the time of its sending.
        self.asked = sorted([self.sends[a]["t"] for a in self.received if a in self.sends] + [r["began"] for r in self.refusals])
        for check in (self.whole, self.once, self.declines, self.keys, self.order, self.rules, self.open_rules, self.rule_log,
                      self.silence, self.darkness, self.cap, self.admission, self.needless_refusals, self.late_refusals,
                      self.cap_use, self.hidden, self.survival, self.endings, self.prefixes):
            check()

    def expect(self, holds: Any, violation: str, *evidence: Any) -> None:
        if not holds:
            self.violations[violation].append(evidence)

    def homes(self) -> tuple[dict[str, int], dict[str, str]]:
        """Each connection's gateway and shard, by its requests that took no detour, or by its packets there."""
        sightings, callers = group(self.h["home"], "client"), group(self.h["caller"], "port")
        gateways, shards = {}, {}
        for conn, opened in self.opened.items():
            seen = []
            for receipt in (self.received.get(s["attempt"]) for s in self.sent_on[conn]):
                if receipt and not receipt["guest"]:
                    gateway = gateways[conn] = GATEWAYS.index(receipt["peer"])
                    seen += [c for c in callers[receipt["port"]] if c["gateway"] == gateway and abs(c["t"] - receipt["t"]) < 5]
            seen += [s for s in sightings[f"{opened['network']}:{opened['port']}"]
                     if opened["began"] < s["t"] < self.closes[conn]["t"] + 1]
            if seen:
                gateways[conn], shards[conn] = seen[0]["gateway"], seen[0]["shard"]
        self.counts["0 connections whose shard is known, %"] = round(100 * len(shards) / len(self.opened))
        return gateways, shards

    def gateway_faults(self, conn: str, start: float, end: float) -> list[Outage]:
        """The faults of that connection's gateway and shard, or of any if none was seen to have it."""
        return [o for o in self.world.faults(f"gateway:{self.gateway_of.get(conn, '')}", start, end, LINGERING_S)
                if not o.shard or o.shard == self.shard_of.get(conn, o.shard)]

    def last_served(self, conn: str) -> float:
        """When the last request that got an answer was sent."""
        return max((s["t"] for s in self.sent_on[conn] if s["attempt"] in self.answers), default=self.opened[conn]["began"])

    def lost_gateway(self, conn: str, start: float, end: float) -> bool:
        return any(o.fatal() for o in self.gateway_faults(conn, start, end))

    def lost_host(self, close: Record) -> bool:
        """Whether an answer was cut while it came from an application that died, or through another origin that failed."""
        receipts = [self.received[cut["attempt"]] for cut in self.h["cut"]
                    if cut["attempt"] in self.received and self.sends[cut["attempt"]]["conn"] == close["conn"]]
        return any(o.action == "dead" or self.away(r) for r in receipts
                   for o in self.world.faults(f"gateway:{GATEWAYS.index(r['peer'])}", r["t"], close["t"], 0))

    def away(self, receipt: Record) -> bool:
        """Whether it took a detour, other than to a sibling of its connection's gateway."""
        home = self.gateway_of.get(self.sends[receipt["attempt"]]["conn"])
        return receipt["guest"] and (home is None or home // 2 != receipt["origin"])

    def drained(self, close: Record) -> bool:
        """A draining gateway closes idle connections. A request that crosses that close must reach no application."""
        unanswered = [s["attempt"] for s in self.sent_on[close["conn"]] if s["attempt"] not in self.answers]
        faults = self.gateway_faults(close["conn"], self.last_served(close["conn"]), close["t"])
        return any(o.action in ("drain", "exit") for o in faults) and not any(a in self.received for a in unanswered)

    def path(self, network: int, start: float, end: float) -> str:
        """What a violation's name adds if a tenth of that network's probes were lost meanwhile. It excuses nothing."""
        return LOSSY if end - start > 1 and self.world.delivery(network, start, end) < 0.9 else ""

    def list_refusals(self) -> list[Record]:
        """Every 503, and every reset that acknowledged nothing, whether or not the client thought itself connected."""
        refusals = [{**a, "network": self.opened[a["conn"]]["network"], "began": self.sends[a["attempt"]]["t"]}
                    for a in self.h["answer"] if a["status"] == 503 and not a["declined"]]
        closes = [{**self.opened[conn], **close} for conn, close in self.closes.items() if close["why"] != "done"]
        ends = self.h["unopened"] + [c for c in closes if not (c["role"] == "impatient" and c["why"] in TIMEOUTS)]
        return refusals + [e for e in ends if e["reset_at"] and not e["bytes_acknowledged"] and e["role"] != "doomed"]

    def whole(self) -> None:
        plan = self.h["plan"][0]
        self.expect(len(self.h["finished"]) == len(plan["networks"]), "0 a client did not finish")
        self.expect(not any(f["missed"] for f in self.h["finished"]), "0 a tap missed packets")
        self.expect(len(self.h["plan"]) == plan["machines"], "0 a machine's record is missing")
        events = [row for row in plan["schedule"] if row[1] not in ("attack", "set", "shift", "end", *OWN_LINES)]
        done = [(f["action"], f["t"]) for f in self.h["fault"]]
        done += [(c["action"], c["began"]) for c in self.h["chore"] if c["rc"] == 0]
        for moment, action, *words in events:
            self.expect(any(a == action and -1 < t - float(moment) < 5 for a, t in done),
                        "0 a fault was not carried out", moment, action, *words)
        for fault in self.h["fault"]:
            self.expect(fault["action"] != "crash" or fault["undone"], "0 a node ended by itself", fault)
        for rounds in self.world.rounds.values():
            stall = max(b["t"] - a["t"] for a, b in zip(rounds, rounds[1:]))
            self.expect(stall < 1, "0 a client stalled, so the machine was too busy to judge timing", round(stall, 1))
        self.counts["0 events"] = len(events)
        self.counts["0 silences between machines"] = len(self.world.silences)

    def once(self) -> None:
        receipts = group(self.h["receipt"], "id")
        for same in receipts.values():
            self.expect(len(same) == 1, "1 duplicate", *same)
            self.expect(self.sends.get(same[0]["attempt"], {}).get("body") == same[0]["body"], "1 changed", same[0])
        acknowledged = [a for a in self.h["answer"] if not a["own"] and not a["declined"]]
        for answer in acknowledged:
            same = receipts.get(answer["id"])
            self.expect(same, "1 lost", answer)
            self.expect(not self.sends[answer["attempt"]]["stranger"] or self.received.get(answer["attempt"]),
                        "1 answer to a stranger", answer)
            self.expect(not answer["replaced"] or self.sends[answer["attempt"]]["leak"], "4 innocent answer changed", answer)
            if same:
                intact = self.sends[answer["attempt"]]["leak"] or answer["answer"] == same[0]["answer"]
                intact = intact and self.sends[answer["attempt"]]["body"] == same[0]["body"]
                self.expect(intact and answer["nonce"] == same[0]["nonce"], "1 wrong answer", answer, same[0])
        self.counts["1 acknowledged requests"] = len({a["id"] for a in acknowledged})
        self.counts["1 keys sent more than once"] = sum(len(s) > 1 for s in group(self.h["send"], "id").values())
        self.counts["1 repeats by a stranger"] = sum(self.sends[a]["stranger"] for a in self.answers)
        self.counts["1 requests run away from home"] = sum(r["guest"] for r in self.received.values())
        self.counts["1 replayed answers"] = sum(a["replayed"] for a in acknowledged)
        self.counts.update(f"1 own answer {a['own']}" for a in self.h["answer"] if a["own"])

    def declines(self) -> None:
        """An answer that declines was made for that very attempt."""
        self.counts["1 declined attempts"] = len(self.h["declined"])
        for answer in self.h["answer"]:
            if answer["declined"]:
                made = self.received.get(answer["attempt"], {})
                self.expect(made.get("nonce") == answer["nonce"], "1 declined answer stored", answer)

    def keys(self) -> None:
        """Only a fault may leave an outcome unknown, and only another body may be a mismatch."""
        attempts = group(self.h["send"], "id")
        for answer in self.h["answer"]:
            earlier = [s for s in attempts[answer["id"]] if s["t"] < answer["t"]]
            if answer["own"] in ("key_outcome_lost", "key_held", "outcome_unknown", "application_timeout"):
                faults = self.world.faults("gateway", earlier[0]["t"], answer["t"])
                self.expect(faults, "1 outcome lost in peace", answer)
            if answer["own"] in ("key_running", "key_outcome_lost", "key_answer_withheld", "key_in_use", "key_mismatch"):
                others = [self.answers.get(s["attempt"], {}) for s in earlier if s["attempt"] != answer["attempt"]]
                sent = self.sends[answer["attempt"]]["t"]
                self.expect(not all((a.get("status") == 503 or a.get("declined")) and a["t"] < sent for a in others),
                            "3 key used up", answer)
            if answer["own"] in ("key_answer_withheld", "key_in_use"):
                self.expect(any(s["stranger"] for s in earlier if s["attempt"] == answer["attempt"] or s["attempt"] in self.received),
                            "1 answer withheld from its owner", answer)
            if answer["own"] and answer["status"] not in (409, 422, 502, 503, 504):
                path = self.path(self.opened[answer["conn"]]["network"], self.sends[answer["attempt"]]["t"], answer["t"])
                self.expect(False, "3 clean request rejected" + path, answer)
            if answer["own"] == "key_outcome_lost":
                self.counts["1 of those lost outcomes, never received"] += not any(s["attempt"] in self.received for s in earlier)
            if answer["own"] == "key_held":
                self.expect(answer["attempt"] not in self.received, "3 refused but received", answer)
            if answer["own"] == "key_mismatch":
                self.expect(len({s["body"] for s in earlier}) > 1, "1 false mismatch", answer)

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
        for network, rounds in self.world.rounds.items():
            dropped: list[set] = []
            lifted = 0
            for each in rounds:
                replies, owed = self.world.passed[network, each["round"]], self.owed(each["t"])
                whole = {CONTROL, CONTROL + 1} <= set(replies)
                # A lost probe looks like a dropped one.
                path = LOSSY if self.world.delivery(network, each["t"] - 5, each["t"] + 0.01) < 1 else ""
                path = path or (MACHINE_AWAY if self.world.machine_away(network, each["t"] - 1, each["t"]) else "")
                dropped.append(set(each["ports"]) - set(replies) if whole else set())
                for port in each["ports"][1:-1]:
                    submitted = max((s["step"] for s in self.h["submit"] if s["t"] < replies[port]),
                                    default=0) if port in replies else owed
                    covered = submitted - WINDOW <= port - PROBED <= owed
                    self.counts["2 SYNs owed a drop, on a clean path"] += covered and path != LOSSY
                    if covered and port in replies:
                        excused = any(self.world.withdrawn(network, t) for t in (each["t"], replies[port]))
                        self.counts["2 of those, passed by a withdrawn site"] += excused
                        self.expect(excused, "2 stale site", each, port, owed)
                    if len(dropped) > 2 and port in dropped[-2] & dropped[-3] and port - PROBED >= submitted - WINDOW:
                        self.counts["2 SYNs after two drops"] += 1
                        moved = port in replies and len(self.world.sites(network, each["t"] - 2, each["t"] + 2)) > 1
                        self.expect(port not in replies or moved, "2 rollback" + path, each, port)
                if not whole:
                    lifted = 0  # On a full link a missing answer shows nothing.
                elif each["ports"][-2] - PROBED < owed - WINDOW:
                    self.counts["2 SYNs owed a pass"] += 1
                    lifted = 0 if each["ports"][-2] in replies else lifted + 1
                    self.expect(lifted < 4 or self.world.withdrawn(network, each["t"]), "2 lifted rule enforced" + path, each)

    def open_rules(self) -> None:
        for opened in self.h["open"]:
            if opened["role"] == "doomed":
                late = [s for s in self.sent_on[opened["conn"]] if opened["port"] - DOOMED <= self.owed(s["t"])]
                arrived = [s["attempt"] in self.received for s in self.sent_on[opened["conn"]]]
                self.counts["2 open connections served, then stopped"] += any(arrived) and not arrived[-1]
                for send in late:
                    self.expect(send["attempt"] not in self.received or self.world.withdrawn(opened["network"], send["t"]),
                                "2 blocked connection served", send)

    def rule_log(self) -> None:
        """No acknowledged rule is lost, unless most controllers' disks are; and with majorities, writes go on."""
        wiped = {f["target"]["index"] for f in self.h["fault"] if f.get("target", {}).get("kind") == "controller"
                 and ("empty" in f["detail"] or "old" in f["detail"])}
        for listing in self.h["listing"] if len(wiped) < 2 else []:
            owed = {h["address"] for h in self.h["hoarded"] if h["t"] < listing["began"]}
            self.counts["2 listings of acknowledged rules"] += 1
            self.expect(owed <= set(listing["addresses"]), "2 acknowledged rule lost", listing["t"],
                        sorted(owed - set(listing["addresses"])))
        times = [0, *(a["t"] for a in self.h["ack"]), self.world.end]
        for before, after in zip(times, times[1:]) if len(wiped) < 2 else []:
            calm = [t for t in range(int(before) + 1, int(after) - 20)
                    if self.world.controller_quorum(t, t + 20) and len(self.world.gateways_in_order(t, t + 20)) > 3]
            self.expect(not calm, "2 not acknowledged", before, after)

    def silence(self) -> None:
        """A site that announces, and that nothing has happened to, answers a probe at least every 3 s."""
        for network, rounds in self.world.rounds.items():
            times = [each["t"] for each in rounds if self.world.passed[network, each["round"]]] + [self.world.end]
            for a, b in zip(times, times[1:]):
                if sum(a < each["t"] < b for each in rounds if b - a > 3) > 16:
                    self.counts["2 spells of over 3 s in which a network had no service"] += 1
                    sites = self.world.sites(network, a, b)
                    idle = any(self.world.settling(site, a, b) or not self.world.announcing(site, a) for site in sites)
                    path = self.path(network, max(0, a - 3), a) or self.path(network, b, min(b + 3, self.world.end))
                    self.expect(idle or self.world.site_faults(network, a, b), "2 announcing but silent" + path, network, a, b)

    def darkness(self) -> None:
        """Withdrawing everything is no way to keep the rules: some site announces, if one is well and has a quorum."""
        sites = list(self.world.announcements)
        for start in range(int(self.world.end) - 3):
            well = {f"site:{site}" for site in sites} - {o.node for o in self.world.faults("site", start, start + 3)}
            if well and not any(self.world.announcing(site, start + i / 2) for site in sites for i in range(7)):
                quorum = self.world.controller_quorum(start, start + 3) or len(self.world.gateways_in_order(start, start + 3)) > 3
                self.expect(not quorum, "2 every site withdrawn", start)

    def cap(self) -> None:
        for origin, arrivals in group(self.h["arrival"], "origin").items():
            times = [a["t"] for a in arrivals]
            most, moment = max((bisect.bisect_left(times, t + 1) - i, t) for i, t in enumerate(times))
            self.counts[f"3 busiest second at origin {origin}"] = most
            self.expect(most <= CAP, "3 over the cap", origin, most, moment)
        for answer in self.h["answer"]:
            if answer["status"] == 503 and not answer["declined"]:
                self.counts["3 refused requests"] += 1
                self.expect(answer["retry_after"], "3 no Retry-After", answer)
                self.expect(answer["attempt"] not in self.received, "3 refused but received", answer)
        for attempts in group(self.h["send"], "id").values():
            got = [self.answers.get(s["attempt"], {}) for s in attempts]
            if len(got) > 1 and got[0].get("status") == 503 and got[0]["t"] < attempts[1]["t"]:
                self.counts["3 retries of a refused key"] += 1
                never_ran = all(a.get("status") in (409, 503) for a in got)
                self.expect(not never_ran or not any(a["own"] == "key_outcome_lost" for a in got), "3 key used up", *got)
        for refusal in self.refusals:
            if refusal["kind"] == "close":
                self.expect(not any(s["attempt"] in self.received for s in self.sent_on[refusal["conn"]]) or self.lost_gateway(
                    refusal["conn"], refusal["began"], refusal["t"]), "3 refused but received", refusal)

    def admission(self) -> None:
        for failed in self.h["unopened"]:
            if failed["role"] != "doomed":
                self.counts[f"3 unopened at {failed['stage']}: {failed['why']}"] += 1
                path = self.path(failed["network"], failed["began"], failed["t"])
                self.expect(not failed["bytes_acknowledged"] or not failed["reset_at"]
                            or self.lost_gateway(failed["conn"], failed["began"], failed["t"]), "3 half-accepted" + path, failed)
                self.expect(failed["reset_at"] or self.unreachable(failed["network"], failed),
                            "3 handshake ignored" + self.manner(failed["network"], failed), failed)
                self.expect(not failed["reset_at"] or not self.ignored(failed["network"], failed), "5 late reset", failed)
                self.expect(not failed["why"].startswith("SSL"), "5 TLS failure", failed)
        for conn, opened in self.opened.items():
            sends, close = self.sent_on[conn], self.closes.get(conn)
            if sends and close and opened["role"] not in UNJUDGED:
                self.counts["3 accepted connections"] += 1
                no_path = close["why"] == "TimeoutError" and not self.hung(opened["network"], close)
                path = self.path(opened["network"], opened["began"], close["t"])
                self.expect(sends[0]["attempt"] in self.answers or not close["bytes_acknowledged"] or no_path
                            or self.lost_gateway(conn, opened["began"], close["t"]), "3 half-accepted" + path, opened, close)

    def busiest(self, start: float, end: float) -> int:
        """The most demand in a second."""
        return max(count(self.asked, start + i / 10, start + i / 10 + 1) for i in range(int(10 * (end - start - 1)) + 1))

    def needless_refusals(self) -> None:
        """Under 90% of the live caps, and with most origins in order, nobody is refused."""
        first_frozen: dict[str, float] = {}
        for refusal in self.refusals:
            conn, began, end = refusal["conn"], refusal["began"], refusal["t"]
            live, busiest = self.world.gateways_in_order(began, end), self.busiest(began - 3, end)
            had_room = busiest < 0.9 * len(live) * SHARE
            manner = self.path(refusal["network"], began, end)
            if refusal["kind"] == "answer":  # A gateway that is cut off must refuse, and an unserved client may be at any.
                faults = self.gateway_faults(conn, began, end)
                excused = any(o.action in ("partition", "pause", "machine", "fill") and o.disabling() for o in faults)
                if had_room and any(o.action == "freeze" for o in faults) and began < first_frozen.setdefault(conn, end):
                    manner = ", the first at a frozen application"
            else:  # A reset after the handshake is also what a dead gateway's client is owed.
                excused = self.world.cut_off(refusal["network"], began, end) or (
                    refusal.get("stage") != "tcp" and self.lost_gateway(conn, began, end))
            self.counts["3 refusals"] += 1
            self.expect(excused or not self.world.ledger_majority(began, end) or not had_room,
                        "3 needless refusal" + manner, refusal, f"{busiest} asked of {len(live)} gateways")
        for start in range(int(self.world.end)):
            live = len(self.world.gateways_in_order(start, start + 1)) * SHARE
            self.counts["3 seconds at 80 to 90% of the live caps"] += (
                count(self.asked, start, start + 1) >= 0.8 * live and self.busiest(start - 3, start + 1) < 0.9 * live)

    def late_refusals(self) -> None:
        """An excess request waits at most 2 s, from when it is whole and first in its connection."""
        for refusal in self.refusals:
            if refusal.get("own") in ("over_cap", "no_application", "gateway_busy", "slow_down"):
                conn, end = refusal["conn"], refusal["t"]
                ahead = [self.answers[s["attempt"]]["t"] for s in self.sent_on[conn]
                         if s["t"] < refusal["began"] and s["attempt"] in self.answers]
                began = max([refusal["began"], *ahead])
                troubled = any(o.action not in ("freeze", "dead") for o in self.gateway_faults(conn, began, end))
                if (self.sends[refusal["attempt"]]["size"] < 10000 and not troubled
                        and self.world.delivery(refusal["network"], began - 1, end) == 1):
                    self.expect(end - began < 2 + LONGEST_ROUND_TRIP_S, "3 late refusal", refusal, round(end - began, 2))

    def cap_use(self) -> None:
        """In 5 s of demand over their shares, the gateways that are in order and answer within 2 s use 95% of them."""
        slow = [line[:3] for line in planned(self.h["plan"][0], "slow") if line[3] > 2]
        served = {origin: [a["t"] for a in arrivals] for origin, arrivals in group(self.h["arrival"], "origin").items()}

        def use(gateways: list[int], start: int) -> float:
            receipts = sum(count(served[origin], start, start + 5) for origin in {g // 2 for g in gateways})
            return receipts / (5 * SHARE * len(gateways))

        for start in range(int(self.world.end) - 5):
            live = [g for g in self.world.gateways_in_order(start, start + 5)
                    if not any(origin == g // 2 and a < start + 5 and start < b + 3 for a, b, origin in slow)]
            origins = {g // 2 for g in live}
            excess = all(count(self.asked, t, t + 1) - sum(count(served[o], t, t + 1) for o in served.keys() - origins)
                         > 1.05 * SHARE * len(live) for t in range(start - 1, start + 5))
            if excess and len(self.world.origins_in_order(start, start + 5)) > 1 and live:
                # A gateway that is not yet in order may serve all the same, which must not hide what other origins leave unused.
                untouched = [g for g in live if g ^ 1 in live and not any(
                    self.world.faults(f"gateway:{each}", start, start + 5) for each in (g, g ^ 1))]
                used = use(live, start)
                if len(untouched) > 2:
                    used = min(used, use(untouched, start))
                self.counts["3 spans of 5 s with excess demand"] += 1
                least = "3 least use of the caps, %"
                self.counts[least] = min(self.counts.get(least, math.inf), round(100 * used, 1))
                self.expect(used >= 0.95, "3 cap left unused", start, live, round(used, 3))

    def hidden(self) -> None:
        self.counts["4 packets scanned"] = sum(f["scanned"] for f in self.h["finished"])
        self.counts["4 knocks at gateways"] = sum(k["gateways"] for k in self.h["knock"])
        for knock in self.h["knock"]:
            self.expect(not knock["answered_by"], "4 a gateway answered a stranger", knock)
        for packet in self.h["stranger"]:
            self.expect(ip_address(int(packet["packet"][24:32], 16)) == ip_address(SERVICE), "4 another source", packet)
        for answer in self.h["answer"]:
            self.counts["4 answers that named an address"] += bool(self.sends[answer["attempt"]]["leak"]) and not answer["own"]
            self.expect(not {a.replace("-", ".") for a in answer["addresses"]} & set(HIDDEN), "4 in an answer", answer)
        first_port: dict[int, str] = {}
        for match in self.h["match"]:
            by_chance = match["length"] == 4 and match["offset"] >= 20 and match["packet"][18:20] == "06"
            by_chance = by_chance and (match["encrypted"] or match["offset"] < 20 + 4 * int(match["packet"][64], 16))
            if by_chance and match["offset"] < 20 + 4 * int(match["packet"][64], 16):
                port = match["packet"][44:48]  # Chance does not pick the same place in the headers of two connections.
                by_chance = first_port.setdefault(match["offset"], port) == port
            self.counts["4 four-byte matches in TCP"] += by_chance
            self.expect(by_chance, "4 in a packet", match)

    def survival(self) -> None:
        """A case is a connection that was open when its network changed site, or when its site was hit."""
        routes = self.world.routes
        events = [(("left", a["site"]), b["network"], a["t"], b["t"]) for samples in routes.values()
                  for a, b in zip(samples, samples[1:]) if a["site"] != b["site"]]
        for node, start in {(o.node, round(o.start)) for o in self.world.faults("site", 0, FOREVER)}:
            events += [((node, start), n, start, start + 1) for n in routes if int(node[5:]) in self.world.sites(n, start, start)]
        for fault in self.world.faults("machine", 0, FOREVER):
            site, start = int(fault.node[8:]) // self.world.machines_a_site, fault.start
            events += [((fault.node, start), n, start, start + 1) for n in routes if site in self.world.sites(n, start, start)]
        lasting = group([o for o in self.h["open"] if o["role"] in ("steady", "idle", "mixed")], "network")
        fates = [(cause, start, Counter(self.fate(o, end) for o in lasting[network]
                                        if o["t"] < start < self.closes[o["conn"]]["t"]))
                 for cause, network, start, end in events]
        for cause, start, own in fates:
            self.counts["5 cases"] += own.total() - own["no case"]
            self.counts["5 cases lost"] += own["lost"] + own["at a dead site"]
            # The networks that leave one site at about one time are one event.
            pooled = sum((fate for other, moment, fate in fates if other == cause and abs(moment - start) < 15), Counter())
            if own["lost"] and not enough_survived(pooled):
                self.expect(False, "5 too few survived", cause, start, dict(pooled))
            else:
                self.expect(enough_survived(own), "5 too few survived in one network", cause, start, dict(own))

    def fate(self, opened: Record, event_end: float) -> str:
        conn, network = opened["conn"], opened["network"]
        close = self.closes[conn]
        if any(s["t"] > event_end and s["attempt"] in self.answers for s in self.sent_on[conn]):
            return "survived"
        if close["why"] in ("done", "asked") or self.drained(close) or self.lost_gateway(conn, self.last_served(conn), close["t"]):
            return "no case"
        no_path = not self.hung(network, close) and not any(self.chances(network, close, "spoke"))
        return "at a dead site" if close["why"] in TIMEOUTS and no_path else "lost"

    def ignored(self, network: int, flow: Record) -> bool:
        """Whether, 5 s after a packet that it sent on a working path, the client had neither an answer nor a reset."""
        return any(t < flow["t"] - 5 and self.world.path_works(network, t) for t in flow["unanswered"])

    def hung(self, network: int, flow: Record) -> bool:
        """Whether it timed out with a packet ignored on a working path, or while its packets were being acknowledged."""
        return not flow["unanswered"] or self.ignored(network, flow) or (flow["advanced_at"] or -FOREVER) > flow["t"] - 5

    def manner(self, network: int, flow: Record) -> str:
        """What the name of a hang adds, unless the client was waiting for the mesh on a working path."""
        if self.ignored(network, flow):
            return ""
        if flow.get("unsent", 0) > 0 and flow["window"] > 10000 > flow["pace"]:
            return " while the client's kernel held bytes back"
        if flow["unanswered"]:
            return LOSSY
        return "" if self.world.path_works(network, flow["t"] - 5) else " with nothing unanswered," + LOSSY

    def chances(self, network: int, flow: Record, moments: str) -> list[float]:
        """What the path was like at each of those moments, from when the client began to wait until 5 s before it gave up."""
        since = min(flow["unanswered"], default=max((s["t"] for s in self.sent_on[flow["conn"]]), default=0))
        return [self.world.chance(network, t) for t in flow[moments] if since <= t < flow["t"] - 5]

    def heard(self, network: int, flow: Record) -> bool:
        """Whether a packet arrived though the path lost some: one drew a nudge, or it is 99% sure from the probes."""
        all_lost = math.prod(1 - chance for chance in self.chances(network, flow, "spoke"))
        return all_lost < 0.01 or any(self.chances(network, flow, "nudged"))

    def unreachable(self, network: int, flow: Record) -> bool:
        """Whether none of its packets may have arrived, which alone excuses a timeout."""
        return not self.hung(network, flow) and not self.heard(network, flow)

    def endings(self) -> None:
        for conn, opened in self.opened.items():
            network, close = opened["network"], self.closes[conn]
            why, evidence = close["why"], (opened, close, self.gateway_of.get(conn))
            self.expect(why in ("done", "asked", *TIMEOUTS, *CUTS), "5 TLS failure" if "SSL" in why else "5 garbled", *evidence)
            if opened["role"] in UNJUDGED:
                continue
            self.counts[f"5 ended by {why}"] += 1
            if why in TIMEOUTS and any(s["attempt"] not in self.answers for s in self.sent_on[conn]):
                self.expect(self.unreachable(network, close), "5 hang" + self.manner(network, close), *evidence)
            elif why in CUTS:
                since = self.last_served(conn)
                faults = self.lost_gateway(conn, since, close["t"]) or self.drained(close) or self.lost_host(close)
                self.expect(faults or not close["bytes_acknowledged"],
                            f"5 broken{self.path(network, since, close['t'])}, though its gateway was well", *evidence)
                self.expect(not self.ignored(network, close), "5 late reset", *evidence)

    def prefixes(self) -> None:
        """What was read of a cut answer is the beginning of the answer that was made."""
        self.counts["5 half-closes"] = len(self.h["half_close"])
        self.counts["5 megabytes sent and received whole"] = sum(
            self.sends[a["attempt"]]["size"] + a["size"] for a in self.h["answer"] if not a["own"]) // 10**6
        nonces = {r["id"]: r["nonce"] for r in self.h["receipt"]}
        declines = {r["attempt"]: r["nonce"] for r in self.h["declined"]}
        for cut in self.h["cut"]:
            send = self.sends[cut["attempt"]]
            if cut["nonce"] and not send["leak"]:
                self.counts["5 cut answers"] += 1
                made = filler(declines.get(cut["attempt"]) or nonces.get(send["id"], ""), cut["length"] + 1)[:cut["length"]]
                self.expect(cut["answer"] == digest(made), "5 damaged answer", cut)


def main() -> int:
    judge = Judge(load(sys.argv[1]))
    for name, count in sorted(judge.counts.items()):
        print(f"{name}: {count}")
    print("Not exercised:", "; ".join(name for name in CASES if not judge.counts[name]) or "nothing")
    for name, cases in sorted(judge.violations.items()):
        print(f"BROKEN {name}: {len(cases)}", *cases[:3], sep="\n    ")
    return 1 if judge.violations else 0


if __name__ == "__main__":
    sys.exit(main())
