"""Under faults, each reply is a fresh fuse of the version that it names, and is never behind."""

import json
import pickle
import signal
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from http.client import HTTPException
from itertools import count, product
from pathlib import Path
from random import Random
from threading import Event
from urllib.request import Request, urlopen

import numpy as np
import pytest
from calls import Caller
from recorded_craft import HELD
from scenes import AREA, START_T, field, lane

from wakemap import model
from wakemap.client import reflects
from wakemap.lab.launcher import LocalFleet

CRAFT = 5
FLOWS = lane((1, 8), (19, 9), speed=12), field(30, speed=15)
NO_REPLY = OSError, HTTPException, json.JSONDecodeError


class RecordedFleet(LocalFleet):
    def _describe(self, block, craft):
        described = super()._describe(block, craft)
        described.command[described.command.index("-m") + 1] = "recorded_craft"
        return described


class Clients:
    """`due` has, for each craft, the counts that it has confirmed as saved or sent as events."""

    def __init__(self, running):
        self.craft = [Caller(running, index) for index in range(CRAFT)]
        self.due, self.replies, self.over = [{} for _ in self.craft], [], Event()

    def sense(self, index):
        craft, feed = self.craft[index], None
        for second in count():
            if self.over.wait(0.25):
                return
            z = np.vstack([flow(np.random.default_rng(1), second) for flow in FLOWS])
            track = np.flatnonzero(z[:, 0] * CRAFT // AREA.width_m == index)
            batch = dict(zip(("x", "y", "vx", "vy"), z[track].T.tolist(), strict=True))
            batch |= {"t": [START_T + second] * len(track), "track": track.tolist()}
            if not feed:
                feed, numbers = craft.feed(), count(1)
            status, reply = craft.put(feed, next(numbers), batch)
            assert status == 200
            self.due[index]["saved", reply["stream"]] = reply["n"] or 0

    def watch(self, index):
        key = {"Authorization": f"Bearer {self.craft[index].running.operator_key}"}
        request = Request(f"{self.craft[index].api}/v1/watch", headers=key)
        while not self.over.wait(0.2):
            with suppress(*NO_REPLY), urlopen(request, timeout=2) as events:
                while not self.over.is_set() and (line := events.readline()):
                    version = json.loads(line[5:])["version"] if line.startswith(b"data:") else {}
                    self.due[index] |= {("event", stream): n for stream, n in version.items()}

    def read(self, among, gap_s, with_token):
        """Without a token, it keeps to one craft."""
        random, last = Random(str(among)), {"version": {}, "token": None}
        while not self.over.wait(gap_s):
            index, period = random.choice(among), random.choice(["present", "all"])
            point = random.uniform(1000, 19_000), random.gauss(8500, 500)
            place = "/v1/velocity?x={}&y={}&".format(*point)
            paths = [f"{path}period={period}" for path in ("/v1/patterns?", place)]
            due = [(stream, n) for (_, stream), n in self.due[index].copy().items()]
            with suppress(*NO_REPLY):
                path = random.choice([*paths, *paths, "/v1/status"])
                status, reply, _ = self.craft[index].get(path, with_token and last["token"])
                assert status in (200, 503)
                if status == 200:
                    assert all(reflects(reply, *its) for its in (*due, *last["version"].items()))
                    self.replies.append((point, last := reply))


def strike(fleet):
    for fault in (
        lambda: fleet.kill(1),
        lambda: fleet.start(1),
        lambda: fleet.kill(2, signal.SIGSTOP),
        lambda: fleet.kill(2, signal.SIGCONT),
        lambda: fleet.partition([[0, 1, 2], [3, 4]]),
        fleet.heal,
        lambda: None,
    ):
        time.sleep(5)
        fault()


def states(folder):
    """By craft and version. Settling gives one version a second body."""
    found = defaultdict(list)
    for path in folder.glob("states-*"):
        for line in path.read_text().split():
            with suppress(ValueError, EOFError, pickle.UnpicklingError):  # A kill has cut it short.
                craft, version, finished, *state = pickle.loads(bytes.fromhex(line))
                if state not in (known := found[craft, frozenset(version.items()), finished]):
                    known.append(state)
    return found


def fresh_maps(reply, known):
    versions = {craft: set() for craft in reply["finished"]}
    for stream, n in reply["version"].items():
        versions.setdefault(stream.partition("-")[0], set()).add((stream, n))
    finished = {craft: its["batches"] for craft, its in reply["finished"].items()}
    choices = [known[c, frozenset(version), finished.get(c, 0)] for c, version in versions.items()]
    for choice in product(*choices):
        bodies = {name: body for its, _ in choice for name, body in its.items()}
        yield model.Fuser().fuse(bodies).during(reply["period"]), sum(n for _, n in choice)


def is_answer(reply, point, fused, unmapped):
    if "patterns" in reply:
        said = [(p["id"], p["measurements"], p["vessels"], p["speed"]) for p in reply["patterns"]]
        fresh = [(p.id, p.measurements, p.vessels, p.speed_m_s) for p in fused.patterns]
        return said == fresh and reply["other"] == fused.other + unmapped
    found, listed = fused.velocity(*point), reply["candidates"]
    if [each["pattern"] for each in listed] != [[*fused.ids, None][k] for k in found.pattern]:
        return False
    said = [each[name] for each in listed for name in ("weight", "vx", "vy")] + [reply["density"]]
    fresh = np.append(np.c_[found.weight, found.mean], found.density)
    return np.allclose(said, fresh, rtol=0, atol=2e-6)


@pytest.mark.long
def test_sampled_replies_are_fresh_fuses_of_their_versions(tmp_path, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[1]))
    with RecordedFleet(tmp_path, CRAFT, AREA, cuttable=True) as fleet, ThreadPoolExecutor(12) as on:
        clients = Clients(fleet.running)
        jobs = [on.submit(clients.sense, index) for index in range(CRAFT)]
        jobs += [on.submit(clients.watch, index) for index in (0, 1, 4)]
        readers = ([0], 0.1, False), ([1], 0.1, False), ([3], 0.1, True), ([1, 2, 3, 4], 0.7, True)
        jobs += [on.submit(clients.read, *reader) for reader in readers]
        try:
            strike(fleet)
        finally:
            clients.over.set()
        for job in jobs:
            job.result()

    assert sum(log.read_text().count(HELD) for log in (tmp_path / "logs").iterdir()) >= 10
    lists = {}
    for _, reply in clients.replies:
        if "patterns" in reply:
            first = lists.setdefault((reply["digest"], reply["period"]), reply)
            assert reply | {"token": ""} == first | {"token": ""}
    known, mapped = states(tmp_path), [its for its in clients.replies if "period" in its[1]]
    sample = Random(0).sample(mapped, 150)
    assert sum(bool(r.get("patterns") or r.get("candidates")) for _, r in sample) > 75
    for point, reply in sample:
        assert any(is_answer(reply, point, *fresh) for fresh in fresh_maps(reply, known)), reply
