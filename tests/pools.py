"""Runs the suite: `python tests/pools.py [PYTEST'S ARGUMENTS]`.

Tests on a simulated clock want a whole core each, and do not care when they get it. Tests on real
craft mostly wait, but fall behind if they cannot run at once. So on a large machine each kind has
its own pool of workers, and the simulations take only the time that the others leave.
"""

import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

from sizes import FULL

HERE = Path(__file__).resolve().parent
PYTEST = sys.executable, "-m", "pytest", "-q", "-rsfE"
RESULTS = HERE.parent / "build" / "tests"
"""Each pool leaves the outcome and the times of each of its tests here."""
FEWEST_CORES = 16


class Pool(NamedTuple):
    workers_per_core: float
    niceness: int = 0


POOLS = {"scenarios": Pool(6 / 32), "fleets": Pool(12 / 32), "simulations": Pool(20 / 32, 19)}
AFTERWARDS = {"reported": Pool(14 / 32)}
"""Open bugs include floods of memory and of disks, which must not fail another test."""
_PLACES = {
    "chaos/test_limits.py": "simulations",
    "chaos": "scenarios",
    "independent": "scenarios",
    "model": "simulations",
    "replication": "simulations",
    "reported": "reported",
}
"""The pool of a file, or else of its folder. All others are in `fleets`."""


def pool_of(file):
    place = file.relative_to(HERE)
    return _PLACES.get(str(place)) or _PLACES.get(place.parts[0], "fleets")


def run(name, cores, scratch):
    """Prints failures' names at once. Returns pytest's status, and all that it printed."""
    pool, began_s, lines = (POOLS | AFTERWARDS)[name], time.monotonic(), []
    files = sorted(file for file in HERE.rglob("test_*.py") if pool_of(file) == name)
    command = [
        *("nice", f"-n{pool.niceness}", *PYTEST, f"-n{round(cores * pool.workers_per_core)}"),
        *(f"--basetemp={scratch / name}", f"--results={RESULTS / name}.json", *files),
    ]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True, errors="replace") as pytest:
        for line in pytest.stdout:
            lines.append(line)
            if line.startswith("FAILED"):
                print(line, end="", flush=True)
    print(f"The {name} took {time.monotonic() - began_s:.0f} s.", flush=True)
    return pytest.returncode, "".join(lines)


def run_all(cores):
    shutil.rmtree(RESULTS, ignore_errors=True)
    RESULTS.mkdir(parents=True)
    scratch = Path(tempfile.mkdtemp(prefix="wakemap-"))
    with ThreadPoolExecutor(len(POOLS)) as threads:
        ended = list(threads.map(lambda name: run(name, cores, scratch), POOLS))
    ended += [run(name, cores, scratch) for name in AFTERWARDS]
    for _, printed in sorted(ended):  # Failures come last.
        print(printed)
    if status := max(abs(status) for status, _ in ended):
        print(f"The disks and logs of the tests that failed are in {scratch}.")
    else:
        shutil.rmtree(scratch, ignore_errors=True)
    tests = [test for file in RESULTS.glob("*.json") for test in json.loads(file.read_text())]
    count = Counter(test["outcome"] for test in tests)
    print(f"{count['passed']} passed, {count['failed']} failed, {count['skipped']} skipped")
    return status


if __name__ == "__main__":
    cores, arguments = len(os.sched_getaffinity(0)), sys.argv[1:]
    if FULL and cores >= FEWEST_CORES and not arguments:
        sys.exit(run_all(cores))
    os.execv(sys.executable, [*PYTEST, "--numprocesses=auto", *arguments])
