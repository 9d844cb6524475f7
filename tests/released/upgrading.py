"""What the changelog asks of an administrator who upgrades."""

import json
import subprocess
import sys


def write_off_the_sunk_craft(folder, *options):
    """It was retired without `--stolen`, so a disk that is a copy would await its hand-over."""
    if json.loads((folder / "fleet.json").read_text()).get("handing_over"):
        command = [sys.executable, "-m", "wakemap", "retire", folder, "craft-004", "--stolen"]
        subprocess.run([*command, *options], check=True)
