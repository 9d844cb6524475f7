"""The independent testers' scripts whose bugs are open, where those lie beside the project.

They run only with `-m outside`, since their load would fail other tests.
"""

import os
import signal
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

import pytest
from tools import need, need_root

SCRIPTS = Path(__file__).parents[3] / "shared/bugs"
CASES = Path(__file__).with_name("open_cases.txt").read_text().splitlines()
LIMIT_S = 600


@pytest.mark.outside
@pytest.mark.long
@pytest.mark.skipif(not SCRIPTS.exists(), reason="the testers' scripts are not here")
@pytest.mark.xfail(strict=False, reason="see docs/known-issues.md")
@pytest.mark.parametrize("case", CASES)
def test_the_script_shows_no_bug(case, tmp_path):
    need("unshare", "ip", "nft")
    need_root()
    script, *words = case.split()
    private = ["unshare", "--net", "--mount", "sh", "-c", 'ip link set lo up && exec "$@"', "sh"]
    path = f"{Path(sys.executable).parent}:{os.environ['PATH']}"
    with subprocess.Popen(
        [*private, sys.executable, "-B", SCRIPTS / script, *words],
        cwd=tmp_path,
        env=os.environ | {"PATH": path, "TMPDIR": str(tmp_path)},
        stdin=subprocess.DEVNULL,
        start_new_session=True,
    ) as process:
        try:
            assert process.wait(LIMIT_S) == 0
        finally:
            with suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
