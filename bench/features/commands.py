"""How long the operator's commands and API calls take, with many rules and many lost outcomes."""
import argparse
import csv
import ipaddress
import json
import random
from collections.abc import Callable
from pathlib import Path
from typing import Any

from rig.mesh import Mesh
from rig.shell import now, require, sh

CURL = "curl -sS --fail-with-body --cacert profiles/admin/ca.pem --cert profiles/admin/node.pem --key profiles/admin/node.key"


def timed(name: str, command: str) -> str:
    began = now()
    text: str = sh(command)
    print(f"{name}: {now() - began:.2f} s")
    return text


def time_rules(mesh: Mesh, cli: Callable[[str], str], count: int) -> None:
    def api(method: str, path: str, words: str = "") -> Any:
        return json.loads(timed(f"{method} {path}", f"{CURL} -X {method} {words} 'https://{mesh.address['c-1']}:7443/v1/{path}'"))

    def require_rules(wanted: int) -> None:
        total = mesh.json("rules list --list feed --limit 1")["total"]
        require(total == wanted, f"the list has {total} rules, and not {wanted}")

    changed = count // 100
    addresses = [str(ipaddress.IPv4Address(n)) for n in random.sample(range(11 << 24, 100 << 24), count + changed)]
    Path("feed").write_text("\n".join(addresses[:count]))
    Path("newer").write_text("\n".join(addresses[changed:]))
    for words in ("rules sync feed feed", "rules diff feed newer", "rules sync feed newer", "rules undo", "rules add 192.0.2.1",
                  "rules remove 192.0.2.1", "rules list", f"rules list --offset {count - 10}", "rules list --within 50.0.0.0/16",
                  "rules history", f"explain {addresses[0]}", "status", "rules backup saved"):
        cli(words)
    require_rules(count)
    cli("rules clear feed")
    require_rules(0)
    cli("rules restore saved")
    require_rules(count)
    api("PUT", "rules/lists/feed?wait=true", "-T newer")
    api("POST", "rules/changes?wait=true", "-d 'drop 192.0.2.2'")
    require(len(api("GET", "rules?list=feed&limit=250000")["rules"]) == min(count, 250_000), "the page is short")


def time_lost_outcomes(mesh: Mesh, cli: Callable[[str], str], count: int) -> None:
    mesh.lose(f"key-{n}" for n in range(count))
    cli("ledger show key-0")
    cli("ledger resolve key-0 not-run")
    cli("ledger lost --csv >lost.csv")
    with open("lost.csv", newline="") as listed, open("filled.csv", "w", newline="") as filled:
        rows = csv.DictReader(listed)
        writer = csv.DictWriter(filled, rows.fieldnames or [])
        writer.writeheader()
        writer.writerows(row | {"outcome": "not-run"} for row in rows)
    result = json.loads(cli("ledger resolve-all filled.csv --json"))
    require((result["resolved"], result["still_lost"]) == (count - 1, 0), result)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rules", type=int, default=1_000_000)
    parser.add_argument("--lost", type=int, default=10_000)
    options = parser.parse_args()
    mesh = Mesh({"a": ["a1"], "b": ["b1"], "c": ["c1"]}).up()

    def cli(words: str) -> str:
        return timed(words, f"{mesh.program} --config profiles/admin {words}")
    time_rules(mesh, cli, options.rules)
    time_lost_outcomes(mesh, cli, options.lost)


if __name__ == "__main__":
    main()
