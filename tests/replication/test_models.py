"""Spin explores every state of the models, and finds a fault in each with any rule removed."""

import re
import shutil
import subprocess
from pathlib import Path

import pytest

MODELS = Path(__file__).parent / "models"
SOUND = ["reads", "heard", "chains"]
REMOVALS = [
    f"{model} {rule}"
    for model in SOUND
    for rule in sorted({*re.findall(r"NO_\w+", (MODELS / f"{model}.pml").read_text())})
]

pytestmark = pytest.mark.skipif(not shutil.which("spin"), reason="needs spin")


def explore(run, folder):
    model, *settings = run.split()
    shutil.copy(MODELS / f"{model}.pml", folder)
    for command in (
        ["spin", *(f"-D{setting}" for setting in settings), "-a", f"{model}.pml"],
        ["cc", "-w", "-DSAFETY", "-DCOLLAPSE", "-DMEMLIM=12000", "-o", "pan", "pan.c"],
        ["./pan", "-E"],
    ):
        said = subprocess.run(
            command, cwd=folder, capture_output=True, text=True, check=True
        ).stdout
    return said


@pytest.mark.long
@pytest.mark.parametrize("run", SOUND)
def test_the_rules_hold_in_every_state(run, tmp_path):
    said = explore(run, tmp_path)
    assert "errors: 0" in said
    assert not re.search("too small|not completed", said)
    assert float(re.search(r"(\S+) states, stored", said)[1]) > 10_000


@pytest.mark.long
@pytest.mark.parametrize("run", REMOVALS)
def test_removing_a_rule_breaks_the_model(run, tmp_path):
    assert "assertion violated" in explore(run, tmp_path)
