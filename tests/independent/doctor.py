"""Doctors a record of schedules/sites.txt in one way at a time, and requires the judge to notice: doctor.py OUT."""
import sys
from collections import defaultdict
from typing import Callable

from common import APPLICATIONS, CAP, DOOMED, Record
from judge import History, Judge, load

history = load(sys.argv[1])
honest = Judge(history)
conn = next(o["conn"] for o in history["open"] if o["role"] == "steady")
first, second = [s["attempt"] for s in honest.sent_on[conn] if not s["leak"] and s["attempt"] in honest.received][:2]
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


def unblock(h: History) -> None:
    h["open"] = [{**o, "role": "doomed", "port": DOOMED} if o["conn"] == conn else o for o in h["open"]]


let_through = add("passed", {**early, "port": early["ports"][6]})
DOCTORINGS = {
    "1 duplicate": add("receipt", honest.received[first]),
    "1 lost": remove("receipt", lambda r: r["attempt"] == first),
    "1 changed": change("receipt", "attempt", first, body="0"),
    "1 wrong answer": change("answer", "attempt", first, answer="0"),
    "1 reordering": change("receipt", "attempt", second, t=-1),
    "2 stale site": let_through,
    "2 rollback": add("passed", *({**r, "port": r["ports"][6]} for r in late[::4])),
    "2 lifted rule enforced": remove("passed", lambda r: r["port"] in {each["ports"][-2] for each in late}),
    "2 version reused": change("ack", "step", history["ack"][5]["step"], version=1),
    "2 blocked connection served": unblock,
    "3 over the cap": add("arrival", *({"origin": 0, "t": 500 + i / (CAP + 1)} for i in range(CAP + 1))),
    "3 refused but received": change("answer", "attempt", first, status=503),
    "3 half-accepted": reset_all,
    "4 in an answer": change("answer", "attempt", first, addresses=APPLICATIONS[:1]),
    "4 in a packet": add("match", {"t": 1, "offset": 12, "length": 4, "packet": "45"}),
    "5 too few survived": reset_all,
    "5 hang": change("close", "conn", conn, why="TimeoutError"),
}
missed = 0
for name, doctor in DOCTORINGS.items():
    doctored = defaultdict(list, history)
    doctor(doctored)
    caught = len(Judge(doctored).violations[name]) > len(honest.violations[name])
    missed += not caught
    print("caught" if caught else "MISSED", name)
sys.exit(1 if missed else 0)
