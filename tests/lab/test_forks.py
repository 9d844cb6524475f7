import signal
import sys

import psutil
import pytest
from calls import Caller, rows

from wakemap.lab.forks import fork
from wakemap.lab.launcher import LocalFleet


def run(tmp_path, monkeypatch, source, arguments):
    (tmp_path / "child.py").write_text(source)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=":")
    logs = [tmp_path / f"{argument}.log" for argument in arguments]
    children = fork([[sys.executable, "-m", "child", argument] for argument in arguments], logs)
    for child in children:
        child.wait(30)
    return [child.poll() for child in children], [log.read_text() for log in logs]


def test_each_fork_has_its_own_arguments_log_status_and_randomness(tmp_path, monkeypatch):
    source = """
import gc, random, sys
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey
print(gc.isenabled(), random.random(), X25519PrivateKey.generate().private_bytes_raw().hex())
sys.exit(int(sys.argv[1]))
"""
    statuses, logs = run(tmp_path, monkeypatch, source, ["0", "3", "7"])
    assert statuses == [0, 3, 7]
    collecting, numbers, keys = map(set, zip(*map(str.split, logs), strict=True))
    assert (collecting, len(numbers), len(keys)) == ({"True"}, 3, 3)


@pytest.mark.long
def test_a_forked_craft_shows_its_command_and_is_restarted_by_it(tmp_path):
    with LocalFleet(tmp_path, 3) as fleet:
        craft = fleet.running.craft[0]
        assert " ".join(psutil.Process(craft.pid).cmdline()).strip() == " ".join(craft.command)
        Caller(fleet.running).save(rows(5))
        fleet.kill(0)
        assert fleet.reap() == {craft.name: -signal.SIGKILL}
        fleet.start(0)
        fleet.wait_ready([0])
        assert Caller(fleet.running).status()["measurements"] == 5


@pytest.mark.long
def test_craft_outlive_the_process_that_forked_them_and_are_still_stopped(tmp_path):
    with LocalFleet(tmp_path, 3) as fleet:
        craft = [psutil.Process(fleet.pid(index)) for index in range(3)]
        craft[0].parent().kill()
        Caller(fleet.running).save(rows(5))
        assert not fleet.reap()
    assert not [process for process in craft if process.is_running()]
