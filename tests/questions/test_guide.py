"""Runs the commands and the program of docs/guide.md, and checks what it says of their answers."""

import os
import re
import subprocess
import sys
from pathlib import Path

import pandas as pd
import pytest

from wakemap.lab.launcher import LocalFleet

ROOT = Path(__file__).parents[2]


@pytest.mark.long
def test_the_guide(tmp_path):
    def run(language, *program):
        blocks = re.findall(f"```{language}\n(.*?)```", (ROOT / "docs/guide.md").read_text(), re.S)
        path = f"{Path(sys.executable).parent}:{os.environ['PATH']}"
        own = os.environ | {"PATH": path, "HOME": str(tmp_path), "XDG_STATE_HOME": str(tmp_path)}
        return subprocess.check_output(
            [*program, "".join(blocks)], cwd=tmp_path, env=own, text=True
        )

    (tmp_path / "examples").symlink_to(ROOT / "examples")
    with LocalFleet(tmp_path / "harbour", 3):
        print(said := run("sh", "bash", "-ec"), printed := run("python", sys.executable, "-c"))
    zones = re.findall(r"All traffic +([\d.]+)\n|best guess +([\d.]+)\n", said)
    by_day, by_night = (float(narrow or wide) for narrow, wide in zones[-2:])
    assert by_day > 2 * by_night > 0
    assert "0 new and 0 closed" in said and said.count("Stopped in a fairway") == 1
    assert "Last report, UTC" in said and "expected to stay: 17 of 24 vessels" in said
    week = pd.read_csv(tmp_path / "week.csv")
    northbound = ((week.LAT > 53.835) & (week.groupby("MMSI").LAT.shift() <= 53.835)).sum()
    assert float(re.search(r"an hour: (\S+)", printed)[1]) == pytest.approx(northbound / 168, 0.12)
