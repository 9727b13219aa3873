"""Judges a record: judge.py OUT. Exits with 1 if a promise is broken."""
import bisect
import sys
from collections import Counter, defaultdict
from ipaddress import ip_address
from typing import Any

from common import CAP, DOOMED, GATEWAYS, HIDDEN, PROBED, SERVICE, WINDOW, Record
from world import FOREVER, History, Outage, World, group, load

UNJUDGED = ("doomed", "impatient")  # Connections that a rule stops, or that give up early on purpose.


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
        self.world = World(history)
        self.opened = {o["conn"]: o for o in history["open"]}
        self.gateway_of = {self.sends[r["attempt"]]["conn"]: GATEWAYS.index(r["peer"])
                           for r in history["receipt"] if r["attempt"] in self.sends}
        refused = [u for u in history["unopened"] if u["reset_at"]]
        self.demand = sorted(r["t"] for r in history["send"] + refused)
        for check in (self.whole, self.once, self.keys, self.order, self.rules, self.open_rules, self.rule_log,
                      self.silence, self.cap, self.admission, self.needless_refusals, self.cap_use, self.hidden,
                      self.survival, self.endings):
            check()

    def expect(self, holds: Any, violation: str, *evidence: Any) -> None:
        if not holds:
            self.violations[violation].append(evidence)

    def gateway_faults(self, conn: str, start: float, end: float) -> list[Outage]:
        """The faults of that connection's gateway, or of any if no request of it has shown which that is."""
        return self.world.faults(f"gateway:{self.gateway_of.get(conn, '')}", start, end)

    def last_served(self, conn: str) -> float:
        """When the last request that got an answer was sent."""
        return max((s["t"] for s in self.sent_on[conn] if s["attempt"] in self.answers), default=self.opened[conn]["began"])

    def lost_gateway(self, conn: str, start: float, end: float) -> bool:
        return any(o.fatal() for o in self.gateway_faults(conn, start, end))

    def drained(self, close: Record) -> bool:
        """A draining gateway closes idle connections. A request that crosses that close must reach no application."""
        unanswered = [s["attempt"] for s in self.sent_on[close["conn"]] if s["attempt"] not in self.answers]
        faults = self.gateway_faults(close["conn"], self.last_served(close["conn"]), close["t"])
        return any(o.action == "drain" for o in faults) and not any(a in self.received for a in unanswered)

    def whole(self) -> None:
        plan = self.h["plan"][0]
        self.expect(len(self.h["finished"]) == len(plan["networks"]), "0 a client did not finish")
        self.expect(len(self.h["plan"]) == plan["machines"], "0 a machine's record is missing")
        events = [row for row in plan["schedule"] if row[1] not in ("attack", "burst", "shift", "end")]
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
        acknowledged = [a for a in self.h["answer"] if not a["own"]]
        for answer in acknowledged:
            same = receipts.get(answer["id"])
            self.expect(same, "1 lost", answer)
            if same and not answer["replaced"]:
                intact = self.sends[answer["attempt"]]["leak"] or answer["answer"] == same[0]["answer"]
                intact = intact and self.sends[answer["attempt"]]["body"] == same[0]["body"]
                self.expect(intact and answer["nonce"] == same[0]["nonce"], "1 wrong answer", answer, same[0])
        self.counts["1 acknowledged requests"] = len({a["id"] for a in acknowledged})
        self.counts["1 keys sent more than once"] = sum(len(s) > 1 for s in group(self.h["send"], "id").values())
        self.counts["1 replayed answers"] = sum(a["replayed"] for a in acknowledged)
        self.counts.update(f"1 own answer {a['own']}" for a in self.h["answer"] if a["own"])

    def keys(self) -> None:
        """Only a fault may leave an outcome unknown, and only another body may be a mismatch."""
        attempts = group(self.h["send"], "id")
        for answer in self.h["answer"]:
            earlier = [s for s in attempts[answer["id"]] if s["t"] < answer["t"]]
            if answer["own"] in ("key_outcome_lost", "key_held", "outcome_unknown", "application_timeout"):
                faults = self.world.faults("gateway", earlier[0]["t"], answer["t"])
                self.expect(faults, "1 outcome lost in peace", answer)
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
                whole = self.world.whole(each)
                dropped.append(set(each["ports"]) - set(replies) if whole else set())
                for port in each["ports"][1:-1]:
                    submitted = max((s["step"] for s in self.h["submit"] if s["t"] < replies[port]),
                                    default=0) if port in replies else owed
                    covered = submitted - WINDOW <= port - PROBED <= owed
                    self.counts["2 SYNs owed a drop, in answered rounds"] += covered and whole
                    if covered and port in replies:
                        excused = any(self.world.withdrawn(network, t) for t in (each["t"], replies[port]))
                        self.counts["2 of those, passed by a withdrawn site"] += excused
                        self.expect(excused, "2 stale site", each, port, owed)
                    if len(dropped) > 2 and port in dropped[-2] & dropped[-3] and port - PROBED >= submitted - WINDOW:
                        self.counts["2 SYNs after two drops"] += 1
                        moved = port in replies and len(self.world.sites(network, each["t"] - 2, each["t"] + 2)) > 1
                        self.expect(port not in replies or moved, "2 rollback", each, port)
                if not whole:
                    lifted = 0  # On a full link a missing answer shows nothing.
                elif each["ports"][-2] - PROBED < owed - WINDOW:
                    self.counts["2 SYNs owed a pass"] += 1
                    lifted = 0 if each["ports"][-2] in replies else lifted + 1
                    self.expect(lifted < 4 or self.world.withdrawn(network, each["t"]), "2 lifted rule enforced", each)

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
                    self.expect(idle or self.world.site_faults(network, a, b), "2 announcing but silent", network, a, b)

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

    def admission(self) -> None:
        for failed in self.h["unopened"]:
            if failed["role"] != "doomed":
                self.counts[f"3 unopened at {failed['stage']}: {failed['why']}"] += 1
                self.expect(not failed["bytes_acknowledged"] or not failed["reset_at"]
                            or self.lost_gateway(failed["conn"], failed["began"], failed["t"]), "3 half-accepted", failed)
                self.expect(failed["reset_at"] or not self.hung(failed["network"], failed), "3 handshake ignored", failed)
        for conn, opened in self.opened.items():
            sends, close = self.sent_on[conn], self.closes.get(conn)
            if sends and close and opened["role"] not in UNJUDGED:
                self.counts["3 accepted connections"] += 1
                no_path = close["why"] == "TimeoutError" and not self.hung(opened["network"], close)
                self.expect(sends[0]["attempt"] in self.answers or not close["bytes_acknowledged"] or no_path
                            or self.lost_gateway(conn, opened["began"], close["t"]), "3 half-accepted", opened, close)

    def demand_in(self, start: float) -> int:
        return bisect.bisect(self.demand, start + 1) - bisect.bisect(self.demand, start)

    def needless_refusals(self) -> None:
        """Under 90% of the live caps, and with most origins in order, nobody is refused."""
        refusals = [(a, self.opened[a["conn"]]["network"], self.sends[a["attempt"]]["t"])
                    for a in self.h["answer"] if a["status"] == 503]
        refusals += [(u, u["network"], u["began"]) for u in self.h["unopened"]
                     if u["reset_at"] and not u["bytes_acknowledged"] and u["role"] != "doomed"]
        for refusal, network, began in refusals:
            conn, end = refusal["conn"], refusal["t"]
            live = self.world.gateways_in_order(began, end)
            busiest = max(self.demand_in(began - 3 + i / 4) for i in range(int(4 * (end - began + 3))))
            own_fault = self.gateway_of[conn] not in live if conn in self.gateway_of else (
                refusal.get("stage") != "tcp" and len(live) < len(GATEWAYS))
            excused = own_fault or len(self.world.origins_in_order(began, end)) < 2 or busiest >= 0.9 * len(live) * CAP / 2
            self.counts["3 refusals"] += 1
            self.expect(excused or refusal["kind"] == "unopened" and self.world.site_faults(network, began, end),
                        "3 needless refusal", refusal, f"{busiest} asked of {len(live)} gateways")

    def cap_use(self) -> None:
        """In 5 s of demand well over the caps, the origins in order receive 95% of theirs."""
        repeats = [self.sends[a["attempt"]]["t"] for a in self.h["answer"] if a["replayed"] or a["status"] in (409, 422)]
        for start in range(int(self.world.end) - 5):
            origins = self.world.origins_in_order(start, start + 5)
            if len(origins) > 1 and all(self.demand_in(t) - sum(t < r <= t + 1 for r in repeats) > 3 * CAP * 1.1
                                        for t in range(start - 1, start + 5)):
                used = sum(a["origin"] in origins and start <= a["t"] < start + 5 for a in self.h["arrival"])
                self.counts["3 spans of 5 s with excess demand"] += 1
                self.expect(used >= 0.95 * 5 * CAP * len(origins), "3 cap left unused", start, origins, used)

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
        for match in self.h["match"]:
            by_chance = match["length"] == 4 and match["offset"] >= 20 and match["packet"][18:20] == "06"
            by_chance = by_chance and (match["encrypted"] or match["offset"] < 20 + 4 * int(match["packet"][64], 16))
            self.counts["4 four-byte matches in TCP"] += by_chance
            self.expect(by_chance, "4 in a packet", match)

    def survival(self) -> None:
        """A case is a connection that was open when its network changed site, or when its site was hit."""
        routes = self.world.routes
        events = [(b["network"], a["t"], b["t"]) for samples in routes.values()
                  for a, b in zip(samples, samples[1:]) if a["site"] != b["site"]]
        for node, start in {(o.node, round(o.start)) for o in self.world.faults("site", 0, FOREVER)}:
            events += [(n, start, start + 1) for n in routes if int(node[5:]) in self.world.sites(n, start, start)]
        lasting = group([o for o in self.h["open"] if o["role"] in ("steady", "idle")], "network")
        for network, start, end in events:
            cases = lost = unreachable = 0
            for opened in lasting[network]:
                close = self.closes[opened["conn"]]
                if opened["t"] < start < close["t"]:
                    survived = any(s["t"] > end and s["attempt"] in self.answers for s in self.sent_on[opened["conn"]])
                    excused = close["why"] in ("done", "asked") or self.drained(close) or self.lost_gateway(
                        close["conn"], self.last_served(close["conn"]), close["t"])
                    no_path = close["why"] in ("TimeoutError", "over") and not self.hung(network, close)
                    cases += survived or not excused
                    lost += not survived and not excused
                    unreachable += not survived and not excused and no_path
            self.counts["5 cases"] += cases
            self.counts["5 cases lost"] += lost
            self.expect(lost - unreachable <= 0.05 * cases, "5 too few survived", network, start, lost, cases)

    def ignored(self, network: int, flow: Record, end: float) -> bool:
        """Whether a packet that it sent on a working path had drawn nothing 5 s later."""
        return any(t < end - 5 and self.world.path_works(network, t) for t in flow["unanswered"])

    def hung(self, network: int, flow: Record) -> bool:
        """A timeout is excused only if the client was retransmitting, and none of that could arrive."""
        return not flow["unanswered"] or self.ignored(network, flow, flow["t"])

    def endings(self) -> None:
        for conn, opened in self.opened.items():
            if opened["role"] in UNJUDGED:
                continue
            network, close = opened["network"], self.closes[conn]
            self.counts[f"5 ended by {close['why']}"] += 1
            self.expect(close["why"] != "SSLError", "5 TLS failure", opened, close)
            if close["why"] == "TimeoutError":
                self.expect(not self.hung(network, close), "5 hang", opened, close, self.gateway_of.get(conn))
            elif close["why"] not in ("done", "asked", "over"):
                faults = self.lost_gateway(conn, self.last_served(close["conn"]), close["t"]) or self.drained(close)
                self.expect(faults or not close["bytes_acknowledged"], "5 broken, though its gateway was well", opened,
                            close, self.gateway_of.get(conn))
                self.expect(not self.ignored(network, close, close["reset_at"] or close["t"]), "5 late reset", opened,
                            close, self.gateway_of.get(conn))


def main() -> int:
    judge = Judge(load(sys.argv[1]))
    for name, count in sorted(judge.counts.items()):
        print(f"{name}: {count}")
    for name, cases in sorted(judge.violations.items()):
        print(f"BROKEN {name}: {len(cases)}", *cases[:3], sep="\n    ")
    return 1 if judge.violations else 0


if __name__ == "__main__":
    sys.exit(main())
