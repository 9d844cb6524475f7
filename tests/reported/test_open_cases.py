"""Independent testers' scripts for the bugs that are still open. Each is expected to fail.

They drive real craft from outside, and lie beside the project, with the outside data. A patch
adds the later testers' scripts. `open.txt` lists the cases. Some show a race, so one that passes
fails nothing: mend its bug, and delete its line.
"""

import os
import shutil
import signal
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

import pytest
from tools import need, need_root

PROJECT = Path(__file__).parents[2]
SCRIPTS = PROJECT.parent / "shared/bugs"
PATCH = PROJECT / "journal/patches/testers-scripts.patch"
CASES = Path(__file__).with_name("open.txt").read_text().splitlines()
PRIVATELY = "unshare", "--net", "--mount", "sh", "-c", 'ip link set lo up && exec "$0" "$@"'


@pytest.fixture(scope="module")
def scripts(tmp_path_factory):
    shared = tmp_path_factory.mktemp("shared")
    for other in SCRIPTS.parent.iterdir():
        if other != SCRIPTS:
            (shared / other.name).symlink_to(other)
    shutil.copytree(SCRIPTS, shared / "bugs", copy_function=shutil.copyfile)
    subprocess.run(["git", "apply", PATCH], cwd=shared, check=True)
    return shared / "bugs"


@pytest.mark.long
@pytest.mark.skipif(not SCRIPTS.exists(), reason="the testers' scripts are not here")
@pytest.mark.xfail(reason="docs/known-issues.md")
@pytest.mark.parametrize("case", CASES)
def test_a_reported_bug_is_gone(case, scripts, tmp_path):
    need_root()
    need("unshare", "ip", "nft")
    week = SCRIPTS.parent / "ais/new_york_2020-12-01_to_07.csv.gz"
    script, *words = case.format(project=PROJECT, ais=week).split()
    path = os.pathsep.join([str(Path(sys.executable).parent), os.environ["PATH"]])
    env = os.environ | {"PATH": path, "TMPDIR": str(tmp_path), "PYTHONDONTWRITEBYTECODE": "1"}
    command = *PRIVATELY, sys.executable, scripts / script, *words
    with subprocess.Popen(command, cwd=tmp_path, env=env, start_new_session=True) as running:
        try:
            assert running.wait(900) == 0
        finally:
            with suppress(ProcessLookupError):
                os.killpg(running.pid, signal.SIGKILL)
