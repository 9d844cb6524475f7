"""Takes real craft to a later format one by one, under load, while a third of them are off.

PYTHONPATH=tests python -m admin.rolling 30 [radio]
"""

import signal
import sys
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import cache
from itertools import count, cycle
from tempfile import TemporaryDirectory
from threading import Event

import later_release
import numpy as np
from admin.commands import lane
from calls import Caller, eventually
from click.testing import CliRunner

from wakemap.cli import _wakemap
from wakemap.lab.air import Air
from wakemap.lab.launcher import LocalFleet
from wakemap.lab.network import PrivateNetwork


def upgrade(fleet):
    return CliRunner().invoke(_wakemap, ["upgrade", str(fleet.folder)], obj=later_release.LATER)


def install_later(fleet, index):
    command = fleet.running.members[index].command
    command[1 : command.index("node")] = [later_release.__file__]


def passing(index):
    for number, batch in enumerate(cycle(lane(1000.0 * (index + 1)))):
        yield batch | {"t": [t + 500 * number for t in batch["t"]]}


class Load:
    """A sensor at each craft that runs. Unless `is_patient`, it never repeats a call."""

    def __init__(self, fleet, pool, every_s, batches_of, is_patient):
        self._fleet, self._pool, self._every_s = fleet, pool, every_s
        self._sensors, self._batches_of, self._is_patient = {}, cache(batches_of), is_patient
        self.states, self.tokens, self.waits_s = [], {}, []
        self.rows = defaultdict(list)
        """By craft, those of each saved batch."""

    def start(self, *indices):
        for index in indices:
            craft, stop = Caller(self._fleet.running, index), Event()
            self._sensors[index] = stop, self._pool.submit(self._send, index, craft.feed(), stop)

    def _send(self, index, feed, stop):
        craft, batches = Caller(self._fleet.running, index), self._batches_of(index)
        for number in count(1):
            began_s, batch = time.monotonic(), next(batches)
            if self._is_patient:
                reply = craft.put(feed, number, batch)[1]
            else:
                reply = craft.write("PUT", f"/v1/feeds/{feed}/batches/{number}", batch)[1]
            self.waits_s.append(time.monotonic() - began_s)
            self.states.append(reply["state"])
            assert reply["state"] == "saved", (index, reply)
            self.tokens[index] = reply["token"]
            self.rows[index].append(len(batch["t"]))
            if stop.wait(self._every_s - self.waits_s[-1]):
                return

    def stop(self, *indices):
        sensors = [self._sensors.pop(index) for index in indices or [*self._sensors]]
        for stop, _ in sensors:
            stop.set()
        for _, sending in sensors:
            sending.result()

    def await_more(self, rounds):
        least = len(self.states) + rounds * len(self._sensors)
        eventually(lambda: len(self.states) >= least)


@contextmanager
def loaded(fleet, every_s, batches_of=passing, is_patient=False):
    with ThreadPoolExecutor(len(fleet.running.craft)) as pool:
        try:
            yield (load := Load(fleet, pool, every_s, batches_of, is_patient))
        finally:
            load.stop()


def agreed(fleet, load, indices):
    """Their digests, once each counts exactly what was saved and has taken the others' tokens."""
    crafts = [Caller(fleet.running, index) for index in indices]
    tokens = ",".join(load.tokens.values())
    tokens = ",".join(craft.status(tokens)["token"] for craft in crafts)
    found = [craft.status(tokens) for craft in crafts]
    saved = len(load.states), sum(map(sum, load.rows.values()))
    assert {(its["batches"], its["measurements"]) for its in found} == {saved}
    assert all(its["version"] == found[0]["version"] for its in found)
    crafts[0].write("POST", "/v1/settle")
    eventually(lambda: not any(craft.status()["holding_back"] for craft in crafts))
    return [craft.status()["digest"] for craft in crafts]


def roll(fleet, every_s=1.0):
    everyone = range(len(fleet.running.craft))
    first, second, third = everyone[::3], everyone[1::3], everyone[2::3]
    names = [craft.name for craft in fleet.running.craft]

    def switch_off(*indices):
        load.stop(*indices)
        for index in indices:
            fleet.kill(index, signal.SIGTERM)

    def start_later(*indices):
        for index in indices:
            install_later(fleet, index)
            fleet.start(index)
        load.start(*indices)

    with loaded(fleet, every_s) as load:
        load.start(*everyone)
        load.await_more(2)
        switch_off(*third)
        for index in first:
            switch_off(index)
            start_later(index)
        load.await_more(2)
        load.stop()
        digests = agreed(fleet, load, [*first, *second])
        assert len({*digests}) == 2 and len({*digests[: len(first)]}) == 1
        load.start(*first, *second)
        for index in second:
            switch_off(index)
            start_later(index)
        refused = upgrade(fleet)
        assert refused.exit_code == 1 and all(names[index] in refused.output for index in third)
        assert not any(names[index] in refused.output for index in first)

        start_later(*third)
        switch_off(*first)
        eventually(lambda: "now writes format" in upgrade(fleet).output)
        load.await_more(3)
        start_later(*first)  # They have not heard, and begin in the earlier format.
        load.await_more(3)
    assert len({*agreed(fleet, load, everyone)}) == 1
    for name in names:
        log = (fleet.folder / "logs" / f"{name}.log").read_text()
        assert f"read a message of format {later_release.LATER.format}" in log
    return load


if __name__ == "__main__":
    size = int(sys.argv[1])
    air = Air(PrivateNetwork.enter(), np.zeros((size, 2)), 1, 0) if sys.argv[2:] else None
    with TemporaryDirectory() as folder, LocalFleet(folder, size, air=air) as started:
        waits_s = sorted((done := roll(started)).waits_s)
    print(dict(Counter(done.states)), f"median {waits_s[len(waits_s) // 2]:.3f} s,", end=" ")
    print(f"longest {waits_s[-1]:.3f} s")
