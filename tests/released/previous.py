"""The release before this one, built from the project's history into `build/`."""

import fcntl
import subprocess
import sys
from pathlib import Path
from tempfile import TemporaryDirectory

from tools import lack, need

NAME, COMMIT = "0.9.0", "bab566df"
_PROJECT = Path(__file__).parents[2]


def command():
    """Its `wakemap`, on today's dependencies. Building takes about a minute, once."""
    need("git")
    (folder := _PROJECT / "build" / NAME).parent.mkdir(exist_ok=True)
    with open(folder.with_name(f"{NAME}.lock"), "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not folder.exists():
            _build(folder)
    return ["env", f"PYTHONPATH={folder}", sys.executable, "-m", "wakemap"]


def _build(folder):
    with TemporaryDirectory(dir=folder.parent) as scratch:
        source, built = Path(scratch) / "source.tar.gz", Path(scratch) / "built"
        archive = "git", "archive", "--prefix=wakemap/", "-o", source, COMMIT, ":!tests"
        if subprocess.run(archive, cwd=_PROJECT).returncode:
            lack("the project's history")
        pip = sys.executable, "-m", "pip", "install", "--quiet", "--no-deps"
        subprocess.run([*pip, "--target", built, source], check=True)
        built.rename(folder)
