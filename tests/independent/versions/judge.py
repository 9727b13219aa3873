"""judge.py OUT: prints a record's counts and violations, and exits with 1 on a violation."""
import bisect
import hashlib
import json
import sys
from collections import Counter, defaultdict
from pathlib import Path

records = defaultdict(list)
for path in Path(sys.argv[1]).glob("*.jsonl"):
    for line in path.read_text().splitlines():
        record = json.loads(line)
        records[record["kind"]].append(record)
(start,), (end,) = records["start"], records["end"]
payments = {each["id"]: each for each in records["payment"]}
attempts = {each["attempt"]: each for each in records["attempt"]}
counts, violations = Counter(), defaultdict(list)


def check(name, holds, *evidence):
    if not holds:
        violations[name].append(evidence)


def answer_for(nonce, size):
    return hashlib.sha256(hashlib.shake_128(nonce.encode()).hexdigest(size // 2).encode()).hexdigest()[:16]


runs, ran = {}, {}
for run in records["run"]:
    check("duplicate", run["id"] not in runs, run, runs.get(run["id"]))
    runs[run["id"]] = ran[run["attempt"]] = run
    check("changed request", (run["body"], run["cookie"]) == (payments[run["id"]]["body"], f"a={run['id'][1:]}; b=2"), run)
    check("wrong source", run["source"] == attempts.get(run["attempt"], run)["source"], run)

by_connection = defaultdict(list)
for each in attempts.values():
    fields, payment, run = each.get("fields", {}), payments[each["id"]], runs.get(each["id"])
    name, has_run = fields.get("seawall-status"), each["attempt"] in ran
    counts[f"got {each.get('status', '')} {name or each.get('error', '')}"] += 1
    seen = json.dumps([fields, each.get("trailers"), each["text"]])
    check("leak in an answer", not any(address in seen for address in start["hidden"]), each)
    check("refused but run", not (has_run and (each.get("status") in (409, 422, 503) or each.get("code") == 7)), each, run)
    check("repeat not recognised", name not in ("key_mismatch", "key_in_use"), each)
    check("no Retry-After", each.get("status") != 503 or "retry-after" in fields, each)
    if has_run and each.get("stream"):
        by_connection[each["connection"]].append((each["stream"], run, payment))
    if "x-nonce" not in fields:
        check("answer from nobody", each.get("status") != 200, each)
        continue
    check("wrong answer", run and run["nonce"] == fields["x-nonce"], each, run)
    if each["whole"] and run:
        counts["acknowledged"] += 1
        counts["answers that named an address"] += payment["leak"]
        check("damaged answer", payment["leak"] or each["answer"] == answer_for(run["nonce"], payment["size"]), each, payment)
        check("replay not marked", has_run != ("idempotent-replayed" in fields), each, run)
        if not has_run and (first := attempts.get(run["attempt"])):
            counts["replays"] += 1
            counts["replays over the other version"] += first["version"] != each["version"]
            counts["replays over the other family"] += (":" in first["source"]) != (":" in each["source"])

for streams in by_connection.values():
    streams.sort(key=lambda each: each[0])
    for (_, first, payment), (_, second, _) in zip(streams, streams[1:]):
        counts["pairs of streams"] += 1
        is_overlapping = attempts[second["attempt"]]["t"] < first["t"]
        counts["pairs sent before the first had arrived"] += is_overlapping
        slack = 0.002 * ("b" in (first["origin"], second["origin"]))  # nginx tells whole milliseconds
        check("reordering" + " behind an upload" * (payment["length"] > 256 << 10), first["t"] <= second["t"] + slack,
              first, second, attempts[first["attempt"]])

for origin in "abc":
    times = sorted(head["t"] for head in records["head"] if head["origin"] == origin)
    seconds = [(bisect.bisect_left(times, moment + 1) - n, round(moment - start["t"], 3)) for n, moment in enumerate(times)]
    counts[f"busiest second at {origin}"] = max(seconds)[0]
    for count, moment in seconds:
        check("over the cap", count <= start["cap"], origin, count, moment)

for leak in records["leak"]:
    check("leak in a packet", False, leak)
check("the run broke down", end["client"] == 0 and end["servers"] == [None] * 3 and counts["acknowledged"], end)
counts["heads turned away"] = sum(head.get("habit") in ("refuse", "exclude") for head in records["head"])
counts["longest stall of the client, in ms"] = round(1000 * max((each["late"] for each in records["stall"]), default=0))
counts["frames scanned"] = end["frames"]
counts["faults"] = sum(fault["what"] != "back" for fault in records["fault"])
counts["samples with an inherited share"] = sum(bool((each["cap"] or {}).get("inherited_rps")) for each in records["share"])
counts["keys lost that never ran"] = len({each["id"] for each in attempts.values() if each["id"] not in runs
                                          and each.get("fields", {}).get("seawall-status") == "key_outcome_lost"})
for name, count in sorted(counts.items()):
    print(f"{count:8} {name}")
for name, cases in violations.items():
    print(f"VIOLATION {name}: {len(cases)}", *(json.dumps(case) for case in cases[:3]), sep="\n  ")
sys.exit(bool(violations))
