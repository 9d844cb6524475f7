"""The scripts in `../shared/bugs` that still fail. The README has the open ones."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

PROJECT = Path(__file__).parents[1]
RUN = PROJECT.parent / "shared/bugs/run"
OPEN = [
    "late_discard_lost_disk",
    "lost_disk_awaits_sunk_craft",
    "pending_awaits_absent_keeper",
    "pending_with_most_voters_up",
    pytest.param(
        "upgraded_craft_answer_no_reads",
        marks=pytest.mark.skipif("WAKEMAP_0_2_0" not in os.environ, reason="needs release 0.2.0"),
    ),
]
# These expect what a fix now refuses, or does otherwise. Their entries in the journal say how.
OUTDATED = [
    "busy_edge_craft_is_never_heard",
    "dead_retire_stops_an_island",
    "restore_of_mixed_ages_doubles",
    "token_ignores_discard",
]


@pytest.mark.long
@pytest.mark.skipif(os.geteuid() != 0 or not RUN.exists(), reason="needs root, and the scripts")
@pytest.mark.xfail(reason="a known issue", strict=False)
@pytest.mark.parametrize("script", OPEN + OUTDATED)
def test_the_script_passes(script, tmp_path):
    path = f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}"
    command = [sys.executable, RUN, "--jobs", "1", "--logs", tmp_path, f"/{script}.py"]
    ran = subprocess.run(
        command, cwd=PROJECT, env=os.environ | {"PATH": path}, capture_output=True, text=True
    )
    assert ran.returncode == 0, ran.stdout
