"""A real craft that shares its core with busy programs."""

import os
import subprocess
from contextlib import ExitStack

import pytest
from calls import Caller, rows


@pytest.mark.long
def test_with_a_thirtieth_of_a_core_it_replaces_two_dead_keepers(make_fleet):
    fleet, core = make_fleet(8), {min(os.sched_getaffinity(0))}  # `starved` crowds the last.
    craft = Caller(fleet.running)
    feed = craft.feed()
    with ExitStack() as stack:
        busy = stack.enter_context(subprocess.Popen(["sh", "-c", "while :; do :; done"]))
        stack.callback(busy.kill)
        os.sched_setaffinity(busy.pid, core)
        for thread in map(int, os.listdir(f"/proc/{fleet.pid(0)}/task")):
            os.sched_setaffinity(thread, core)
            os.setpriority(os.PRIO_PROCESS, thread, 15)  # A weight of 36 against 1,024.
        assert craft.put(feed, 1, rows(200))[0] == 200
        for keeper in craft.get("/v1/roster")[1]["keepers"][:2]:
            fleet.kill(keeper)
        assert craft.put(feed, 2, rows(200))[0] == 200
    assert craft.status()["measurements"] == 400
