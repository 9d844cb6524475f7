"""How long each test takes. The longest start first, so that none is left to run alone at the end.

After a whole run with CI=true, `python tests/durations.py` stores its times in `durations.json`.
"""

import json
import os
from pathlib import Path

import pytest
from pools import RESULTS

_STORED = Path(__file__).with_suffix(".json")
_LEAST_S = 10


def stored_s():
    """By test. Those that are missing are new, or short."""
    return json.loads(_STORED.read_text())


def name_of(test):
    """Without the group that xdist appends."""
    head, at, group = test.nodeid.rpartition("@")
    return head if at and "]" not in group else test.nodeid


def processor_s():
    """Of this process, and of the children that it has waited for."""
    return sum(os.times()[:4])


class Results:
    """A plugin that writes down each test's outcome, and its times with set-up and teardown."""

    def __init__(self, path):
        self._path, self._tests = path, {}

    def pytest_runtest_logreport(self, report):
        new = {"test": name_of(report), "outcome": "passed", "seconds": 0.0}
        test = self._tests.setdefault(report.nodeid, new)
        test["seconds"] += report.duration
        test |= dict(report.user_properties)
        if not report.passed and test["outcome"] != "failed":
            test["outcome"] = report.outcome

    @pytest.hookimpl(trylast=True)
    def pytest_sessionfinish(self):
        self._path.write_text(json.dumps(list(self._tests.values())))


if __name__ == "__main__":
    tests = [test for file in RESULTS.glob("*.json") for test in json.loads(file.read_text())]
    slow = {test["test"]: round(test["seconds"]) for test in tests if test["seconds"] >= _LEAST_S}
    _STORED.write_text(json.dumps(slow, indent=0, sort_keys=True) + "\n")
