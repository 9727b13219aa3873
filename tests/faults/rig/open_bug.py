"""Excuses the shortfall of a test that is marked `open_bug`, and nothing worse."""
from contextlib import contextmanager


class Record:
    """Of the one test that this process runs. conftest.py turns it into the outcome."""
    is_marked = False
    is_bounded = False
    shortfalls = []


@contextmanager
def excused_if(within_bound):
    """For one `assert`. If that fails within the bound, the test goes on. Without the mark, nothing is excused."""
    Record.is_bounded = True
    try:
        yield
    except AssertionError as failure:
        if not (Record.is_marked and within_bound):
            raise
        Record.shortfalls.append(str(failure).partition("\n")[0])
