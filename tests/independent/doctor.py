"""Doctors a record of schedules/sites.txt in one way at a time, and requires the judge to notice: doctor.py OUT."""
import sys
from collections import defaultdict
from typing import Callable

from common import APPLICATIONS, CAP, CONTROL, DOOMED, GATEWAYS, Record
from judge import Judge
from world import History, load

history = load(sys.argv[1])
honest = Judge(history)
conn = next(o["conn"] for o in history["open"] if o["role"] == "steady")
ran = {r["attempt"] for r in history["receipt"]}
first, second = [s["attempt"] for s in honest.sent_on[conn] if not s["leak"] and s["attempt"] in ran][:2]
repeat = next(s["attempt"] for s in history["send"] if s["stranger"] and s["attempt"] in honest.answers)
early = next(r for r in history["round"] if r["t"] > 9)
late = [r for r in history["round"] if r["t"] > 165 and r["network"] == early["network"]]


def change(kind: str, key: str, value: object, **fields: object) -> Callable[[History], None]:
    return lambda h: h.update({kind: [{**r, **fields} if r[key] == value else r for r in h[kind]]})


def add(kind: str, *records: Record) -> Callable[[History], None]:
    return lambda h: h.update({kind: sorted([*h[kind], *records], key=lambda r: r["t"])})


def remove(kind: str, unwanted: Callable[[Record], bool]) -> Callable[[History], None]:
    return lambda h: h.update({kind: [r for r in h[kind] if not unwanted(r)]})


def reset_all(h: History) -> None:
    remove("answer", lambda r: r["t"] > 12)(h)
    h["close"] = [{**c, "why": "ConnectionResetError"} for c in h["close"]]


def ended(why: str) -> Callable[[History], None]:
    """The connection's packets go unanswered from 3 s on, before any fault."""
    return change("close", "conn", conn, why=why, t=9, reset_at=None, advanced_at=2, unanswered=[3], spoke=[3], nudged=[])


def both(*doctors: Callable[[History], None]) -> Callable[[History], None]:
    return lambda h: [doctor(h) for doctor in doctors]


def fault(action: str, kind: str, index: int, start: float, end: float, *others: Record) -> Callable[[History], None]:
    """A fault that the promises do not let excuse what it is paired with."""
    record = {"action": action, "target": {"kind": kind, "index": index}, "from": others, "detail": ""}
    return add("fault", {**record, "t": start, "undone": False}, {**record, "t": end, "undone": True})


def kill_shard(process: str) -> Callable[[History], None]:
    return add("chore", {"action": "kill_shard", "target": f"gateway:{gateway}", "began": 2, "t": 8, "rc": 0, "said": process})


def skip_first(h: History) -> None:
    for kind in ("receipt", "answer"):
        remove(kind, lambda r: r["attempt"] == first)(h)


def withhold_acks(h: History) -> None:
    h.update(ack=h["ack"][:10], fault=[])


def idle_cap(h: History) -> None:
    add("unopened", *({**reset_syn, "began": 2 + i / 500, "t": 2 + i / 500} for i in range(4000)))(h)


def lose_two(h: History) -> None:
    """Every network leaves one site at 6 s, and two connections of one network end there."""
    add("route", *({"network": n, "site": 99, "t": 6} for n in honest.world.routes))(h)
    two = [o["conn"] for o in h["open"] if (o["network"], o["role"]) == (network, "steady")][:2]
    remove("answer", lambda r: r["conn"] in two and r["t"] > 6)(h)
    both(*(change("close", "conn", each, why="ConnectionResetError", t=9) for each in two))(h)


def retried(*replies: tuple[int, str]) -> Callable[[History], None]:
    """A new key, sent once a second, gets those answers."""
    names = [{"id": "doctored", "attempt": f"doctored-{i}"} for i in range(len(replies))]
    return both(add("send", *({**honest.sends[first], **name, "t": i} for i, name in enumerate(names))),
                add("answer", *({**honest.answers[first], **names[i], "t": i + 0.5, "status": status, "own": own}
                                for i, (status, own) in enumerate(replies))))


def unblock(h: History) -> None:
    h["open"] = [{**o, "role": "doomed", "port": DOOMED} if o["conn"] == conn else o for o in h["open"]]


network, gateway = honest.opened[conn]["network"], honest.gateway_of[conn]
site = honest.world.routes[network][0]["site"]
reset_syn = {"kind": "unopened", "conn": "", "network": network, "role": "shared", "stage": "tcp", "began": 8, "t": 8,
             "why": "ConnectionRefusedError", "reset_at": 8, "bytes_acknowledged": False, "advanced_at": None,
             "unanswered": [], "spoke": [], "nudged": []}
in_header = {"t": 1, "offset": 24, "length": 4, "encrypted": False}
lossy = remove("passed", lambda r: r["t"] < 10 and r["port"] == CONTROL)
always_lossy = remove("passed", lambda r: r["port"] == CONTROL)
unanswered = remove("answer", lambda r: r["attempt"] == first)
refused = change("answer", "attempt", first, status=503)
reset = change("close", "conn", conn, why="ConnectionResetError", t=9)
let_through = add("passed", {**early, "port": early["ports"][6]})
roll_back = add("passed", *({**r, "port": r["ports"][6]} for r in late[::4]))
all_acknowledged = both(ended("TimeoutError"), change("close", "conn", conn, unanswered=[]))
long_wait = both(remove("answer", lambda r: r["conn"] == conn and r["t"] > 6),
                 change("close", "conn", conn, why="ConnectionResetError", t=30))
stalled_handshake = {**reset_syn, "stage": "tls", "why": "ConnectionResetError", "t": 28, "reset_at": 28}
peace = remove("fault", lambda r: True)
DOCTORINGS = {
    "1 duplicate": add("receipt", honest.received[first]),
    "1 lost": remove("receipt", lambda r: r["attempt"] == first),
    "1 changed": change("receipt", "attempt", first, body="0"),
    "1 wrong answer": change("answer", "attempt", first, answer="0"),
    "1 reordering": change("receipt", "attempt", second, t=-1),
    "1 hole": skip_first,
    "1 outcome lost in peace": change("answer", "attempt", first, own="key_outcome_lost"),
    "1 false mismatch": change("answer", "attempt", first, own="key_mismatch"),
    "1 answer to a stranger": change("answer", "attempt", repeat, own=None),
    "1 answer withheld from its owner": change("answer", "attempt", first, own="key_in_use", status=409),
    "1 declined answer stored": change("answer", "attempt", first, declined=True, nonce="0"),
    "2 stale site": let_through,
    "2 rollback": roll_back,
    "2 lifted rule enforced": remove("passed", lambda r: r["port"] in {each["ports"][-2] for each in late}),
    "2 version reused": change("ack", "step", history["ack"][5]["step"], version=1),
    "2 blocked connection served": unblock,
    "2 acknowledged rule lost": add("hoarded", {"t": 1, "address": "100.127.255.1"}),
    "2 not acknowledged": withhold_acks,
    "2 announcing but silent": remove("passed", lambda r: 1 < r["t"] < 7),
    "3 over the cap": add("arrival", *({"origin": 0, "t": 500 + i / (CAP + 1)} for i in range(CAP + 1))),
    "3 refused but received": change("answer", "attempt", first, status=503),
    "3 half-accepted": reset_all,
    "3 needless refusal": change("answer", "attempt", first, status=503),
    "3 late refusal": both(change("send", "attempt", first, size=200),
                           change("answer", "attempt", first, status=503, own="over_cap", t=honest.sends[first]["t"] + 3)),
    "3 no Retry-After": change("answer", "attempt", first, status=503),
    "3 cap left unused": idle_cap,
    "4 a gateway answered a stranger": add("knock", {"t": 1, "gateways": 1, "answered_by": GATEWAYS[0]}),
    "4 in an answer": change("answer", "attempt", first, addresses=APPLICATIONS[:1]),
    "4 innocent answer changed": change("answer", "attempt", first, replaced=True),
    "4 in a packet": add("match", {"t": 1, "offset": 12, "length": 4, "packet": "45", "encrypted": True}),
    "5 too few survived": reset_all,
    "5 too few survived in one network": lose_two,
    "5 hang": both(unanswered, ended("TimeoutError")),
    "5 late reset": ended("ConnectionResetError"),
    "5 broken, though its gateway was well": change("close", "conn", conn, why="ConnectionResetError"),
    "0 a tap missed packets": add("finished", {"t": 1, "scanned": 0, "missed": 1}),
    "2 every site withdrawn": remove("announcement", lambda r: r["t"] < 8),
    "3 key used up": change("answer", "attempt", first, own="key_running", status=409),
    "3 clean request rejected": change("answer", "attempt", first, own="too_slow", status=408),
    "3 handshake ignored": add("unopened", {**reset_syn, "t": 9, "reset_at": None, "unanswered": [3]}),
    "5 TLS failure": add("unopened", {**reset_syn, "why": "SSLError", "reset_at": None}),
    "5 garbled": change("close", "conn", conn, why="ValueError"),
    "5 damaged answer": add("cut", {"t": 1, "attempt": first, "nonce": "0", "length": 50, "answer": "0"}),
    "5 hang on a lossy path": both(lossy, unanswered, ended("TimeoutError"), change("close", "conn", conn, nudged=[3.5])),
    "5 hang with nothing unanswered, on a lossy path": both(lossy, unanswered, all_acknowledged),
    "5 hang while the client's kernel held bytes back": both(unanswered, all_acknowledged, change(
        "close", "conn", conn, unsent=9000, window=60000, pace=600)),
    "5 broken on a lossy path, though its gateway was well": both(always_lossy, long_wait),
    "3 half-accepted on a lossy path": both(always_lossy, add("unopened", {**stalled_handshake, "bytes_acknowledged": True})),
    "3 needless refusal on a lossy path": both(always_lossy, peace, add("unopened", stalled_handshake)),
    "3 needless refusal, the first at a frozen application": both(refused, fault("freeze", "gateway", gateway, 0, 12)),
    "3 clean request rejected on a lossy path": both(always_lossy, change(
        "answer", "attempt", first, own="too_slow", status=408, t=25)),
    "3 handshake ignored with nothing unanswered, on a lossy path": both(lossy, add("unopened", {**reset_syn, "reset_at": None})),
    "3 handshake ignored on a lossy path": both(lossy, add("unopened", {
        **reset_syn, "t": 9, "reset_at": None, "unanswered": [3], "spoke": [3 + i / 9 for i in range(9)]})),
    "2 announcing but silent on a lossy path": remove("passed", lambda r: r["t"] < 10 and (
        2 < r["t"] < 6 or r["port"] != CONTROL or r["round"] % 4)),
    "2 rollback on a lossy path": both(roll_back, remove("passed", lambda r: r["port"] == CONTROL and r["round"] % 20 == 0)),
    # After a slash stands what must not hide the violation.
    "3 needless refusal/after the handshake": change("close", "conn", conn, why="ConnectionResetError", t=9, reset_at=9,
                                                     bytes_acknowledged=False),
    "3 needless refusal/a site's restart": both(add("unopened", reset_syn), fault("kill", "site", site, 2, 3)),
    "3 needless refusal/a drain": both(refused, fault("drain", "gateway", gateway, 0, 9)),
    "3 needless refusal/a frozen application, twice": both(refused, change("answer", "attempt", second, status=503),
                                                           fault("freeze", "gateway", gateway, 0, 12)),
    "3 cap left unused/drains": both(idle_cap, *(fault("drain", "origin", i, 0, 12) for i in range(3))),
    "3 cap left unused/a dead sibling": both(idle_cap, fault("kill", "gateway", 0, 0, 12), fault("degrade", "gateway", 2, 0, 12)),
    "3 cap left unused/a gateway that serves while out of order": both(
        idle_cap, fault("pause", "gateway", 0, 0, 1), remove("arrival", lambda r: r["t"] < 12),
        add("arrival", *({"origin": o, "t": i / rate} for o, rate in enumerate((119, 105, 105)) for i in range(12 * rate)))),
    "3 needless refusal/receipts in a bunch": both(add("unopened", reset_syn), lambda h: h.update(
        receipt=[{**r, "t": 7.5} if r["t"] < 7.5 else r for r in h["receipt"]])),
    "3 key used up/a held key between": retried((503, "over_cap"), (409, "key_held"), (409, "key_outcome_lost")),
    "2 not acknowledged/a controller's restart beside a dead one": both(
        withhold_acks, fault("kill", "controller", 0, 1, 500), fault("kill", "controller", 1, 2, 3)),
    "4 in a packet/TCP's header": add("match", *({**in_header, "packet": f"{'06':>020}{port:>028}{'5':>017}"} for port in "12")),
    "5 hang/the run's end": both(unanswered, ended("over")),
    "5 hang/a site without controllers": both(unanswered, ended("TimeoutError"),
                                              fault("partition", "site", site, 1, 9, {"kind": "controller", "index": 0})),
    "5 hang on a lossy path/no nudge": both(lossy, unanswered, ended("TimeoutError"),
                                            change("close", "conn", conn, spoke=[3 + i / 9 for i in range(9)])),
    "5 hang while the client's kernel held bytes back/one packet in flight": both(unanswered, ended("TimeoutError"), change(
        "close", "conn", conn, advanced_at=8, unanswered=[8.5], spoke=[8.5], unsent=9000, window=60000, pace=600)),
    "5 late reset/one that was not accepted": both(ended("ConnectionResetError"), change("close", "conn", conn, reset_at=3.1)),
    "5 broken, though its gateway was well/a short pause": both(reset, fault("pause", "gateway", gateway, 5, 6)),
    "5 broken, though its gateway was well/another shard's death": both(reset, kill_shard("0")),
    "3 needless refusal/its shard's death": both(refused, kill_shard(honest.shard_of[conn])),
}
missed = 0
for name, doctor in DOCTORINGS.items():
    doctored = defaultdict(list, history)
    doctor(doctored)
    violation = name.partition("/")[0]
    caught = len(Judge(doctored).violations[violation]) > len(honest.violations[violation])
    missed += not caught
    print("caught" if caught else "MISSED", name)
sys.exit(1 if missed else 0)
