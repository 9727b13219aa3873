"""Commands, processes, namespaces and waiting."""
import ctypes
import os
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import NamedTuple

SOURCE = Path(__file__).resolve().parents[3]
BUILD = Path(os.environ.get("SEAWALL_BUILD", SOURCE / "build"))
BIN = Path(os.environ.get("SEAWALL_BIN", BUILD / "bin"))
now = time.monotonic


class SetUpFailed(Exception):
    """The test did not get as far as its question."""


def require(condition, why):
    """For what a test builds on. `assert` is for what it judges."""
    if not condition:
        raise SetUpFailed(why)
    return condition


class Result(NamedTuple):
    code: int
    text: str


def shell_on(host):
    return (["ip", "netns", "exec", host] if host else []) + ["bash", "-ec"]


def run(command, host=None):
    done = subprocess.run(shell_on(host) + [command], stdin=subprocess.DEVNULL, stdout=subprocess.PIPE,
                          stderr=subprocess.STDOUT, text=True, errors="replace")
    return Result(done.returncode, done.stdout.strip())


def sh(command, host=None):
    """Runs a command that must succeed, and returns what it printed."""
    code, text = run(command, host)
    require(code == 0, f"{command}\n{text}")
    return text


def spawn(name, command, host=None):
    """Starts a program, which logs to NAME.log."""
    with open(f"{name}.log", "a") as log:
        return subprocess.Popen(shell_on(host) + ["exec " + command], stdin=subprocess.DEVNULL, stdout=log,
                                stderr=subprocess.STDOUT, start_new_session=True)


@contextmanager
def inside(host):
    """Sockets that this thread makes meanwhile belong to that host."""
    setns = ctypes.CDLL(None).setns
    with open("/proc/thread-self/ns/net") as home, open(f"/run/netns/{host}" if host else home.name) as there:
        require(setns(there.fileno(), 0) == 0, f"cannot enter {host}")
        try:
            yield
        finally:
            setns(home.fileno(), 0)


def until(condition, seconds, pause=0.1):
    """The condition's first true value, or its last false one."""
    end = now() + seconds
    while not (value := condition()) and now() < end:
        time.sleep(pause)
    return value


def background(action, *arguments):
    threading.Thread(target=action, args=arguments, daemon=True).start()


def together(action, items):
    """Calls action(item) for all items at once, and returns the results in order."""
    items = list(items)
    with ThreadPoolExecutor(max(len(items), 1)) as pool:
        return list(pool.map(action, items))


def paced(rate, seconds, action):
    """Starts action(n) at an even rate, however long each takes, and returns the results in order."""
    began, results = now(), []
    with ThreadPoolExecutor(4000) as pool:
        for n in range(int(rate * seconds)):
            time.sleep(max(0, began + n / rate - now()))
            results.append(pool.submit(action, n))
    return [result.result() for result in results]


def megabytes(pid, field="VmRSS"):
    return int(Path(f"/proc/{pid}/status").read_text().split(field + ":")[1].split()[0]) >> 10
