"""Keeps a test's load generators from competing with its mesh for cores."""
import inspect
import os
import re
import types
from pathlib import Path

FAULTS = Path(__file__).resolve().parents[1]
MESH_CORES = 2
# How many further cores each generator can keep busy.
GENERATORS = {"play": 2, "paced": 1, "flood": 1, "h2load": 1, "wrk": 1}


def words_in(code):
    """The names that it uses, and the first word of each command that it may run."""
    yield from code.co_names
    for constant in code.co_consts:
        if isinstance(constant, types.CodeType):
            yield from words_in(constant)
        elif isinstance(constant, str):
            yield from re.findall(r"(\w+) -", constant)


def words_reached(functions):
    """Of these functions, and of the tests' own functions and classes that they name."""
    words, seen, pending = set(), set(), list(functions)
    while pending:
        one = inspect.unwrap(pending.pop())
        if one in seen:
            continue
        seen.add(one)
        if inspect.isclass(one):
            pending += filter(inspect.isfunction, vars(one).values())
        elif inspect.isfunction(one) and Path(one.__code__.co_filename).is_relative_to(FAULTS):
            own = set(words_in(one.__code__))
            words |= own
            pending += (named for named in map(one.__globals__.get, own) if inspect.isfunction(named) or inspect.isclass(named))
    return words


def generator_cores(functions):
    return max((GENERATORS.get(word, 0) for word in words_reached(functions)), default=0)


class Cores:
    """Of the one test that this process runs."""
    for_generators = 0

    @classmethod
    def of_mesh(cls):
        """For `taskset -c`. On a small machine the generators get none of their own."""
        cores = sorted(os.sched_getaffinity(0))
        return ",".join(map(str, cores[:max(MESH_CORES, len(cores) - cls.for_generators)]))
