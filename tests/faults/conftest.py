"""Gives each test an empty machine, and turns `open_bug` into an expected failure."""
import os
import resource
import sys

import pytest

from rig.shell import SetUpFailed, run, sh


def pytest_collection_modifyitems(items):
    # Only a failed assertion is excused, so a broken set-up still fails. A race that is missed passes.
    for item in items:
        if mark := item.get_closest_marker("open_bug"):
            item.add_marker(pytest.mark.xfail(reason=mark.args[0], raises=AssertionError, strict=False))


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
    elif hasattr(report, "wasxfail") and call.excinfo:
        report.wasxfail += ": " + str(call.excinfo.value).partition("\n")[0]


@pytest.hookimpl(hookwrapper=True, tryfirst=True)
def pytest_sessionfinish(exitstatus):
    """Clients and servers that still run are not waited for."""
    yield
    sys.stdout.flush()
    os._exit(exitstatus)
