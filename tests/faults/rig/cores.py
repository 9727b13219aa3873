"""How many cores a test needs, judged by what its code uses. Its load generators get some that its mesh may not use."""
import inspect
import os
import re
import types
from pathlib import Path

RIG = Path(__file__).resolve().parent
MESH_CORES = 2
# How many further cores each generator can keep busy.
GENERATORS = {"play": 2, "paced": 1, "flood": 1, "h2load": 1, "wrk": 1}
# A test that names none of these reads no clock, and runs only a small mesh and one client at a time.
NEED_TWO_CORES = {"took", "now", "monotonic", "perf_counter", "fullest_second", "Timer", "Payers", "spawn", "PackagedMesh", "Dashboard",
                  "Prometheus", "http2_mesh", "node_mesh", "mesh_by", "controllers", "sites", "MachineMesh", "force_route", "spoil_line",
                  "narrow", "spread", "sched_getaffinity", "threads", "ethtool", "together", "background", "Thread", "ThreadPoolExecutor"}


def words_in(code):
    """The names and keywords that it uses, and the programs that it may run."""
    yield from code.co_names + code.co_varnames
    for constant in code.co_consts:
        if isinstance(constant, types.CodeType):
            yield from words_in(constant)
        elif isinstance(constant, tuple):
            yield from (keyword for keyword in constant if isinstance(keyword, str))
        elif isinstance(constant, str):
            yield from re.findall(r"(\w+) -", constant)


def words_reached(functions, within_rig):
    """Of these functions, and of the tests' own functions and classes that they name."""
    words, seen, pending = set(), set(), list(functions)
    while pending:
        one = inspect.unwrap(pending.pop())
        if one in seen:
            continue
        seen.add(one)
        if inspect.isclass(one):
            pending += filter(inspect.isfunction, vars(one).values())
        elif inspect.isfunction(one) and Path(one.__code__.co_filename).parent in (RIG.parent, within_rig and RIG):
            own = set(words_in(one.__code__))
            words |= own
            pending += (named for named in map(one.__globals__.get, own) if inspect.isfunction(named) or inspect.isclass(named))
    return words


def cores_for(functions):
    if further := max((GENERATORS.get(word, 0) for word in words_reached(functions, within_rig=True)), default=0):
        return MESH_CORES + further
    return MESH_CORES if words_reached(functions, within_rig=False) & NEED_TWO_CORES else 1


class Cores:
    """Of the one test that this process runs."""
    needed = MESH_CORES

    @classmethod
    def of_mesh(cls):
        """For `taskset -c`. On a small machine the generators get none of their own."""
        cores = sorted(os.sched_getaffinity(0))
        return ",".join(map(str, cores[:max(MESH_CORES, len(cores) + MESH_CORES - cls.needed)]))
