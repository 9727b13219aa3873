"""Runs the commands of docs/start/tutorial.md as they stand."""
import re
from pathlib import Path

import pytest

from rig.shell import BUILD, SOURCE, require, run, sh, spawn, until


@pytest.mark.slow
def test_the_tutorial_works():
    Path("tutorial.sh").write_text("".join(re.findall(r"```sh\n(.*?)```", (SOURCE / "docs/start/tutorial.md").read_text(), re.S)))
    sh(f"ln -s {BUILD} build")
    follow = "SEAWALL_LAB_HOME=$PWD/labs bash -e tutorial.sh"
    code, text = run(follow)
    assert code == 2 and "Start your server first" in text

    spawn("shop", f"python3 {SOURCE}/examples/shop.py 8000")
    require(until(lambda: run("curl -s 127.0.0.1:8000").code == 0, 20), "the shop did not start")
    code, text = run(follow)
    assert code == 0, text
    assert re.findall(r'"charge": (\d+)', text) == ["1", "1", "2"], text
    assert text.count("Idempotent-Replayed: true") == 1 and "replayed:" in text and "Non-2xx or 3xx responses" in text, text
    assert Path("shop.log").read_text().count("POST /charges") == 2
