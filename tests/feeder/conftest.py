import os
import subprocess
import sys
import time

import pytest
from client.scripted import ScriptedCraft, serving


@pytest.fixture
def feed(tmp_path):
    """Starts the command. `where` is a scripted craft or a fleet's folder."""
    started = []

    def start(source, where, *options, stdin=None, **env):
        target = ["--api", where.api] if isinstance(where, ScriptedCraft) else ["--fleet", where]
        process = subprocess.Popen(
            [sys.executable, "-m", "wakemap", "feed", source, *target, "--json", *options],
            env=os.environ | {"XDG_STATE_HOME": str(tmp_path), "WAKEMAP_SENSOR_KEY": "key"} | env,
            stdin=stdin,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=True,
        )
        started.append(process)
        return process

    yield start
    for process in started:
        process.kill()
        process.communicate()


@pytest.fixture
def now():
    return int(time.time())


@pytest.fixture
def pipe(tmp_path):
    """A named pipe, whose writer stays until it is closed."""
    os.mkfifo(path := tmp_path / "pipe")
    with open(path, "r+b", buffering=0) as writer:
        yield writer


@pytest.fixture
def craft():
    with serving(ScriptedCraft()) as scripted:
        yield scripted
