"""Gives each test an empty machine, and turns the bounded shortfall of an `open_bug` into an expected failure."""
import os
import resource
import sys

import pytest

from rig.cores import Cores, cores_for
from rig.mesh import Mesh
from rig.open_bug import Record
from rig.shell import SetUpFailed, run, sh


def pytest_generate_tests(metafunc):
    if metafunc.definition.get_closest_marker("several_shards"):
        metafunc.parametrize("shard_count", [0, 4], ids=["few_shards", "four_shards"], indirect=True)
    if metafunc.definition.get_closest_marker("both_tcps"):
        metafunc.parametrize("tcp_kind", ["fast", "kernel"], indirect=True)


def cores_needed(item):
    fixtures = [definitions[-1].func for definitions in item._fixtureinfo.name2fixturedefs.values()]
    parameters = filter(callable, item.callspec.params.values()) if hasattr(item, "callspec") else []
    cores = cores_for([item.function, *fixtures, *parameters])
    if cores <= 2 and item.get_closest_marker("sleeps"):
        return 1
    return max(cores, 2) if item.get_closest_marker("several_shards") or item.get_closest_marker("slow") else cores


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(items):
    for item in items:
        item.add_marker(f"cores_{cores_needed(item)}")


@pytest.fixture(autouse=True)
def shard_count(request):
    Mesh.shards = getattr(request, "param", Mesh.shards)


@pytest.fixture(autouse=True)
def tcp_kind(request):
    Mesh.tcp = getattr(request, "param", Mesh.tcp)


def pytest_runtest_setup(item):
    Cores.needed = max(cores_needed(item), 2)
    Record.is_marked = bool(item.get_closest_marker("open_bug"))


@pytest.hookimpl(trylast=True)
def pytest_runtest_call(item):
    """Runs after a test that has not failed. If its bug did not show, as when a race is missed, it passes."""
    if Record.is_marked and not Record.is_bounded:
        pytest.fail("an open bug needs a bound: put its assert under excused_if()", pytrace=False)
    if Record.shortfalls:
        pytest.xfail(f"{item.get_closest_marker('open_bug').args[0]}: {'; '.join(Record.shortfalls)}")


@pytest.fixture(autouse=True)
def machine():
    if "SEAWALL_FOLDER" not in os.environ:
        raise SetUpFailed("start these tests with tests/faults/run")
    os.chdir(os.environ["SEAWALL_FOLDER"])
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    sh("mount -t tmpfs tmpfs /run; ip link set lo up")


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item, call):
    report = (yield).get_result()
    if report.failed:
        report.sections.append(("logs", run("tail -n 15 *.log | cut -c1-240").text))


@pytest.hookimpl(hookwrapper=True, tryfirst=True)
def pytest_sessionfinish(exitstatus):
    """Clients and servers that still run are not waited for."""
    yield
    sys.stdout.flush()
    os._exit(exitstatus)
