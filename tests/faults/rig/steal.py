"""The processor time that a hypervisor withholds from a test."""
import os
from pathlib import Path

from rig.shell import now


def stolen_seconds():
    own = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    rows = (line.split() for line in Path("/proc/stat").read_text().splitlines())
    return [int(row[8]) / os.sysconf("SC_CLK_TCK") for row in rows if row[0] in own]


class Steal:
    def __init__(self):
        self.began, self.before = now(), stolen_seconds()

    def share_left(self):
        """The least share of the time since its start in which the test's two worst cores both ran. On a machine of its own, 1."""
        stolen = sorted(after - before for before, after in zip(self.before, stolen_seconds()))
        return max(0, 1 - sum(stolen[-2:]) / (now() - self.began))
