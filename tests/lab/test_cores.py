import os
import subprocess
from contextlib import ExitStack

import pytest

from wakemap.lab.bench.cores import Cores


@pytest.fixture
def confined(monkeypatch):
    """The cores that each thread was last given, on a machine that seems to have twelve."""
    given = {}
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: set(range(12)))
    monkeypatch.setattr(os, "sched_setaffinity", lambda tid, cores: given.update({tid: [*cores]}))
    return given


def test_a_fleet_with_room_is_left_to_the_kernel(confined):
    cores = Cores(336)
    cores.share_out({"a": os.getpid()}, ())
    cores.release()
    assert not confined


def test_a_crowded_fleet_leaves_the_harness_a_core_until_it_is_released(confined):
    with ExitStack() as stack:
        craft = {
            name: stack.enter_context(subprocess.Popen(["cat"], stdin=subprocess.PIPE)).pid
            for name in "abc"
        }
        pids, cores = [*craft.values(), os.getpid()], Cores(337)
        cores.share_out(craft, {"b"})
        assert [confined[pid] for pid in pids] == [[0], [*range(11)], [2], [11]]
        cores.release()
        assert [confined[pid] for pid in pids] == [[*range(12)]] * 4
