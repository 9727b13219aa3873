"""judge.py OUT: prints a record's counts and violations, and exits with 1 on a violation."""
import bisect
import hashlib
import ipaddress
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
    return hashlib.sha256(hashlib.shake_128(nonce.encode()).hexdigest(size // 2 + 1)[:size].encode()).hexdigest()[:16]


def had_fault(node, since, until):
    """Whether that node, or any for None, had a fault meanwhile or in the 10 s before."""
    latest = {}
    for fault in sorted(records["fault"], key=lambda fault: fault["t"]):
        if node in (None, fault["target"]) and fault["t"] < until:
            latest[fault["target"]] = fault
    return any(fault["t"] > since - 10 or fault["what"] not in ("back", "hand-over") for fault in latest.values())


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
    is_refused = each.get("status") in (409, 422, 503) or each.get("code") == 7 or name and each.get("error") in ("UNAVAILABLE", "ABORTED")
    check("refused but run", not (has_run and is_refused), each, run)
    if (each.get("status") == 503 or has_run) and not had_fault(None, each["t"], each["end"]):
        counts["waits judged"] += 1
        wait = (run["t"] if has_run else each["end"]) - each["t"]
        check(f"a wait over 2 s, version {each['version']}", wait <= 2.2, wait, each)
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
        counts["acknowledged over gRPC"] += each["version"] == "gRPC"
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
        if first["origin"] != "b" and attempts[first["attempt"]].get("sent", float("inf")) < attempts[second["attempt"]]["t"]:
            counts["pairs whose first was wholly sent before the second began"] += 1
            check("a whole request was overtaken", first["whole"] <= second["whole"], first, second, attempts[first["attempt"]])

links = {}
fins, resets = ({(each["source"], each["port"]) for each in records[flag]} for flag in ("fin", "rst"))
for each in records["link"]:
    check("a link was opened twice", (each["id"], each["way"]) not in links, each)
    links[each["id"], each["way"]] = each
    if each["way"] == "down":
        each["source"] = ipaddress.ip_address(each["source"]).packed.hex()
    opener = each["source"] if each["way"] == "down" else ipaddress.ip_address(each["gateway"]).packed.hex()
    # Node reports an end when data and a reset come together, so the wire decides.
    if each["ending"] == "end" and (opener, each["port"]) in resets - fins:
        each["ending"] = "a reset that Node took for an end"
    counts[f"links' {each['way']} streams that ended with {each['ending']}" + " before any byte" * (not each["length"])] += 1
    check("a link's bytes changed", each["digest"] == answer_for(each["way"] + each["id"], each["length"]), each)
    check("a link's cut passed as whole", each["ending"] != "end" or each["length"] == each["size"], each)
for (number, way), each in links.items():
    if way == "down" and (far_end := links.get((number, "up"))):
        check("a link's wrong source", each["source"] == far_end["source"], each, far_end)
        check("a link hung", each["ending"] != "timeout", each, far_end)
        check("a link was lost, though its gateway was well",
              each["ending"] == "end" or had_fault(start["gateways"][far_end["gateway"]], each["t"], each["end"]), each, far_end)

for origin in "abc":
    times = sorted(head["t"] for head in records["head"] if head["origin"] == origin)
    seconds = [(bisect.bisect_left(times, moment + 1) - n, round(moment - start["t"], 3)) for n, moment in enumerate(times)]
    counts[f"busiest second at {origin}"] = max(seconds)[0]
    for count, moment in seconds:
        check("over the cap", count <= start["cap"], origin, count, moment)

for leak in records["leak"]:
    check("leak in a packet", False, leak)
check("the run broke down", end["client"] == 0 and end["servers"] == [None] * 3 and counts["acknowledged over gRPC"] and links, end)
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
