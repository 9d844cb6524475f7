"""A feed leaves a report only to an owner whose own saved watch covers it."""

import asyncio
import time
from types import SimpleNamespace

import numpy as np
import pytest
from feeder.test_watching import AREA, accepted, ships
from readers.sentences import T

from wakemap.feeder import ages, lookout, owners
from wakemap.feeder.backlog import Entry
from wakemap.feeder.owners import Owners
from wakemap.readers import Skipped

SECONDS = 600


@pytest.fixture
def beside(monkeypatch):
    """Runs a feed beside an owner, of which its craft says `said(s)`. Gives the feed's batches."""

    def run(said, rows=ships, is_pipe=False, seconds=SECONDS):
        async def poll(*_):
            water = {"column": [19], "row": [19], "grades": [7], "tag": 1, "listened_s": 255}
            owner = {"name": "1 1", "stream": "s"} | water | said(s)
            reply = {"name": "0 1", "craft": 3, "owners": [owner]}
            return {"": SimpleNamespace(status=200, reply=reply)}

        for module in ages, lookout, owners:
            monkeypatch.setattr(module, "uptime_s", lambda: 1000.0 + s)
        known, found = owners.Owners(SimpleNamespace(poll=poll), "x"), []
        feed = lookout.Lookout(AREA, "x", None, Skipped(), *[True] * is_pipe)
        for s in range(0, seconds, 2):
            asyncio.run(known.ask("", {}))
            entry = 1000.0 + s, Entry((0, 0, T + s), rows(s)[:1])
            parcels = feed.take([entry], known.all, s == seconds - 2)
            found += [accepted(parcel.to_send()) for parcel in parcels]
        return found

    return run


def running(s):
    """Its clock is a day behind, and its craft reviews what it spreads every 16 s."""
    return {"batches": s, "until_t": T - 86_400 + s // 16 * 16, "is_alone": True}


def sent(found):
    return sorted(round(t - T) for batch in found for t in batch.t)


def test_all_is_left_to_an_owner_that_runs_but_what_came_after_its_last_batch(beside):
    assert sent(beside(running)) == [SECONDS - 2]


@pytest.mark.parametrize("died_s", [0, 100, SECONDS - 40, SECONDS - 10])
@pytest.mark.parametrize("files_come", [False, True])
def test_nothing_is_left_to_an_owner_after_its_death(beside, died_s, files_come):
    def said(s):
        return running(min(s, died_s)) | ({"batches": s, "is_alone": False} if files_come else {})

    assert set(sent(beside(said))) >= set(range(died_s + 2, SECONDS, 2))


def test_late_news_of_a_dead_owner_vouches_for_nothing_since(beside):
    found = beside(lambda s: running(min(s, 100) if s < 125 else 112) | {"batches": s})
    assert set(sent(found)) >= set(range(112, SECONDS, 2))


@pytest.mark.parametrize(("pace", "is_pipe"), [(20, False), (20, True), (1, True)])
def test_a_recording_leaves_no_row_to_an_owner_and_owns_no_water(beside, pace, is_pipe):
    def rows(s):
        return ships(pace * s - 10**7, east=s % 4 / 20)

    found = beside(running, rows, is_pipe)
    assert sent(found) == [pace * s - 10**7 for s in range(0, SECONDS, 2)]
    assert not any(batch.watch.water.grades for batch in found[2:])


def test_the_last_watch_of_an_owner_that_is_off_vouches_for_nothing_since(monkeypatch):
    """After a power cut, an earlier watch is seen first, and its last only half a minute on."""

    async def poll(*_):
        said = {"name": "1 1", "stream": "s", "tag": 1, "listened_s": 30, "is_alone": True}
        said |= {"column": [19], "row": [19], "grades": [7], "until_t": until_t, "batches": until_t}
        reply = {"name": "0 1", "craft": 2, "owners": [said]}
        return {"craft": SimpleNamespace(status=200, reply=reply)}

    known, vouched = Owners(SimpleNamespace(poll=poll), "ais x"), []
    monkeypatch.setattr(time, "clock_gettime", lambda _: now_s)
    for now_s, until_t in (100, 1000), (130, 1010), (200, 1105):  # noqa: B007
        asyncio.run(known.ask("craft", {}))
        vouched.append(known.all[0].from_s)
    assert vouched == [np.inf, np.inf, 170]


@pytest.mark.parametrize(
    "news",
    [
        [(0, 6, 41), (2, 26, 64), (22, 26, 73)],
        [(0, 25, 64), (2, 26, 64), (8, 26, 70), (22, 27, 71)],
        [(0, 6, 41), (2, 25, 64), (4, 26, 64), (10, 26, 70), (22, 27, 71)],
        [(0, 24, 52), (24, 25, 53), (26, 26, 54)],
    ],
)
def test_nor_do_any_number_that_come_as_craft_boot(beside, news):
    """From that second on, the owner has so many batches, and a watch that ends then. This craft's
    own disk has the oldest, its keepers have later ones, and the owner's craft has the last."""

    def said(s):
        _, batches, until_t = max(its for its in news if its[0] <= s)
        return {"batches": batches, "until_t": T + until_t, "is_alone": True}

    assert sent(beside(said, seconds=28)) == list(range(0, 28, 2))
