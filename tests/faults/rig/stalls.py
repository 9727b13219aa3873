"""Runs a command. If it fails, says how its cores stalled meanwhile, which may explain a failure and never excuses it."""
import os
import select
import subprocess
import sys
import time

STEP_S = 0.1


def stolen_s():
    cores = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    with open("/proc/stat") as lines:
        return sum(int(row[8]) for row in map(str.split, lines) if row[0] in cores) / os.sysconf("SC_CLK_TCK")


def main():
    stolen_before, stalls = stolen_s(), []
    start = last = time.monotonic()
    command = subprocess.Popen(sys.argv[1:])
    end = os.pidfd_open(command.pid)
    while command.poll() is None:
        select.select([end], [], [], STEP_S)
        now = time.monotonic()
        if now - last > 2 * STEP_S:
            stalls.append(f"{now - last - STEP_S:.1f} s at {last - start:.1f} s")
        last = now
    if command.returncode != 0:
        print(f"Stalls: {', '.join(stalls) or 'none'}. Stolen from its cores: {stolen_s() - stolen_before:.1f} s "
              f"in {last - start:.0f} s.")
    return command.returncode != 0


if __name__ == "__main__":
    sys.exit(main())
