"""What the mark `open_bug` excuses. No mesh runs here."""
import shutil
from pathlib import Path

import pytest

from rig.shell import run

HERE = Path(__file__).parent
MARK = "@pytest.mark.open_bug('cause')"
SHORTFALL = "with excused_if(True): assert 2 == 1"
CASES = {
    "within_its_bound": (MARK, [SHORTFALL], "xfailed"),
    "not_shown": (MARK, ["with excused_if(False): assert 1 == 1"], "passed"),
    "past_its_bound": (MARK, ["with excused_if(False): assert 3 == 1"], "failed"),
    "a_later_assertion": (MARK, [SHORTFALL, "assert False"], "failed"),
    "an_earlier_assertion": (MARK, ["assert False", SHORTFALL], "failed"),
    "no_bound": (MARK, ["assert True"], "failed"),
    "an_error": (MARK, ["with excused_if(True): raise OSError"], "failed"),
    "no_mark": ("", [SHORTFALL], "failed"),
}


@pytest.mark.parametrize("mark, lines, outcome", CASES.values(), ids=CASES)
def test_only_a_bounded_shortfall_is_excused(mark, lines, outcome):
    for name in ("conftest.py", "pytest.ini"):
        shutil.copy(HERE / name, name)
    Path("test_case.py").write_text(f"import pytest\nfrom rig.open_bug import excused_if\n{mark}\n" + "\n    ".join(["def test():", *lines]))
    code, text = run(f"PYTHONPATH='{HERE}' pytest-3 -q test_case.py")
    assert (code, text.splitlines()[-1].split()[:2]) == (outcome == "failed", ["1", outcome])
