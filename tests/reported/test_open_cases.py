"""Independent testers' scripts for the bugs that are still open. Each is expected to fail.

They drive real craft from outside, and lie beside the project, with the outside data. `open.txt`
lists them. Some show a race, so one that passes fails nothing: mend its bug, and delete its line.
"""

import os
import signal
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

import pytest
from tools import need, need_root

PROJECT = Path(__file__).parents[2]
SCRIPTS = PROJECT.parent / "shared/bugs"
CASES = Path(__file__).with_name("open.txt").read_text().splitlines()
PRIVATELY = "unshare", "--net", "--mount", "sh", "-c", 'ip link set lo up && exec "$0" "$@"'


@pytest.mark.long
@pytest.mark.skipif(not SCRIPTS.exists(), reason="the testers' scripts are not here")
@pytest.mark.xfail(reason="docs/known-issues.md")
@pytest.mark.parametrize("case", CASES)
def test_a_reported_bug_is_gone(case, tmp_path):
    need_root()
    need("unshare", "ip", "nft")
    week = SCRIPTS.parent / "ais/new_york_2020-12-01_to_07.csv.gz"
    script, *words = case.format(project=PROJECT, ais=week).split()
    path = os.pathsep.join([str(Path(sys.executable).parent), os.environ["PATH"]])
    env = os.environ | {"PATH": path, "TMPDIR": str(tmp_path), "PYTHONDONTWRITEBYTECODE": "1"}
    command = *PRIVATELY, sys.executable, SCRIPTS / script, *words
    with subprocess.Popen(command, cwd=tmp_path, env=env, start_new_session=True) as running:
        try:
            assert running.wait(900) == 0
        finally:
            with suppress(ProcessLookupError):
                os.killpg(running.pid, signal.SIGKILL)
