"""Spin explores every state of the models, and finds a fault in each with any rule removed.

With ALL_SHAPES=true, the model of terms also tries every shape of each term, which takes long.
"""

import os
import re
import shutil
import subprocess
from pathlib import Path

import pytest

MODELS = Path(__file__).parent / "models"
USUAL = "terms TERMS=3 SHAPES=441 BAD=1 BAD_ORIGIN"
NARROW = "terms TERMS=3 SHAPES=442 BAD=1 BAD_ORIGIN"
LONG = "terms TERMS=4 SHAPES=4424 BAD=4 BAD_ORIGIN"
ROUNDS = "rounds ROUNDS=123"
ERA = f"{ROUNDS} ERA"
SOUND = [
    "reads",
    "heard",
    "restores",
    "trial",
    "hand_over",
    ROUNDS,
    ERA,
    "rounds ROUNDS=122",
    "rounds ROUNDS=112",
    USUAL,
    NARROW,
    "terms TERMS=3 SHAPES=171 BAD=3",
]
if os.environ.get("ALL_SHAPES") == "true":
    SOUND += [LONG, "terms TERMS=3 SHAPES=777 BAD=3"]
    SOUND += [f"terms TERMS=3 SHAPES=777 BAD={bad} BAD_ORIGIN" for bad in (1, 4, 8)]
ELSEWHERE = {"NO_OVERLAP_OF_TWO": NARROW, "NO_PUBLISHED_BEFORE_FORGETTING": LONG}
ELSEWHERE |= {"NO_SECOND_CLOSING": ERA, "NO_HOLDER_OF_THE_ERA": ERA}
REMOVALS = [
    f"{ELSEWHERE.get(rule, run)} {rule}"
    for run in ("reads", "heard", "restores", "trial", "hand_over", ROUNDS, USUAL)
    for rule in sorted({*re.findall(r"NO_\w+", (MODELS / f"{run.split()[0]}.pml").read_text())})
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
