"""`wakemap demo`, as a user runs it."""

import re
import signal
import subprocess
import sys
from pathlib import Path
from urllib.request import urlopen

import psutil
import pytest


@pytest.mark.long
def test_the_demo_tells_its_story_serves_its_map_and_leaves_nothing_behind():
    command = [sys.executable, "-m", "wakemap", "demo", "--craft", "6", "--speed", "3", "--no-open"]
    with subprocess.Popen([*command, "--stay"], stdout=subprocess.PIPE, text=True) as demo:
        try:
            story = ""
            while (line := demo.stdout.readline()) and "Ctrl-C" not in line:
                story += line
            assert line, story
            with urlopen(re.search(r"The map: +(\S+)#key=", story)[1]) as page:
                assert b"<title>wakemap</title>" in page.read()
            children = psutil.Process(demo.pid).children(recursive=True)
        finally:
            demo.send_signal(signal.SIGTERM)
        assert demo.wait() == 0
    assert re.search("PARTITION.*NEW LANE.*HEAL.*counted exactly once", story, re.DOTALL)
    west, east, joined = re.search(
        r"ok +New lane +(\w+) in the west and (\w+) in the east, now (\w+) everywhere", story
    ).groups()
    assert "unlisted" not in (west, east)
    assert west != east
    assert joined in (west, east)
    assert len(children) >= 6
    alive = psutil.wait_procs(children, timeout=10)[1]
    assert all(child.status() == psutil.STATUS_ZOMBIE for child in alive)
    assert not Path(re.search(r"--fleet (.+)", story)[1]).exists()
