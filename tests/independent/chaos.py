"""Prints a schedule of random, overlapping faults: chaos.py SEED."""
import random
import sys

dice = random.Random(int(sys.argv[1]))
COUNTS = {"site": 6, "gateway": 6, "origin": 3, "controller": 3}
# The promises allow one origin and one controller to lose their disks.
forgetful_origin, forgetful_controller = dice.randrange(3), dice.randrange(3)
FORGETFUL = {f"origin:{forgetful_origin}", f"gateway:{2 * forgetful_origin}", f"gateway:{2 * forgetful_origin + 1}",
             f"controller:{forgetful_controller}", *(f"site:{i}" for i in range(COUNTS["site"]))}


def node() -> str:
    kind = dice.choices(list(COUNTS), [4, 3, 1, 2])[0]
    return f"{kind}:{dice.randrange(COUNTS[kind])}"


def fault(moment: float) -> str:
    action = dice.choice(["kill", "power_off", "pause", "partition", "partition", "degrade", "drain", "clock"])
    target = node()
    words = [action, target, f"for_s={dice.choice([0.3, 1, 2.5, 4, 8, 15])}"]
    if action in ("kill", "power_off") and target in FORGETFUL:
        words.append("disk=" + dice.choice(["kept", "empty", "old" if moment > 22 else "empty"]))
    elif action == "partition":
        other = dice.choice([node(), "controller:all", "gateway:all", "site:all", target, target])
        words += [f"from={other}"] * (other != target) + ["one_way=true"] * (dice.random() < 0.4)
    elif action == "degrade":
        words += [f"loss={dice.choice([0.02, 0.1, 0.3])}", f"delay_ms={dice.choice([10, 100, 400])}"]
    elif action == "clock":
        words.append(f"offset_s={dice.choice([-86400, -30, 30, 7200])}")
    return " ".join(words)


print(f"# Random faults, from seed {sys.argv[1]}.\n10 attack gbps=60 mpps=27 end_s=150\n{dice.randrange(30, 110)} burst 20")
at = 8.0
while at < 145:
    print(at, fault(at))
    at += dice.choice([0, 0.5, 2, 5, 9, 16])
print("170 end")
