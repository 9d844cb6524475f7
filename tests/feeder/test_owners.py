"""A feed leaves a report only to an owner whose own saved watch covers it."""

import asyncio
import time
from types import SimpleNamespace

import pytest
from feeder.test_watching import AREA, accepted, ships
from readers.sentences import T

from wakemap.feeder import ages, lookout, owners
from wakemap.feeder.backlog import Entry
from wakemap.readers import Skipped

SECONDS = 600


@pytest.fixture
def beside(monkeypatch):
    """Runs a feed beside an owner, of which its craft says `said(s)`. Gives the feed's batches."""

    def run(said, rows=ships, is_pipe=False, seconds=SECONDS):
        async def poll(*_):
            water = {"column": [19], "row": [19], "grades": [7], "tag": 1, "listened_s": 255}
            listed = [{"name": "1 1", "stream": "s"} | water | its for its in [said(s)] if its]
            reply = {"name": "0 1", "craft": 3, "owners": listed}
            return {"": SimpleNamespace(status=200, reply=reply)}

        for module in ages, lookout, owners:
            monkeypatch.setattr(module, "uptime_s", lambda: 1000.0 + s)
        monkeypatch.setattr(time, "time", lambda: T + s)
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


def test_an_owner_whose_clock_is_right_vouches_from_its_first_watches(beside):
    def said(s):
        return running(s) | {"until_t": T + s // 16 * 16}

    assert sent(beside(said, seconds=24)) == [22]


@pytest.mark.parametrize("ahead_s", [-86_400, 0, 3600])
@pytest.mark.parametrize("seconds", [20, 40, 58, 200])
@pytest.mark.parametrize("dead_s", [70, 600])
def test_old_watches_vouch_for_nothing_though_they_come_at_a_live_owners_pace(
    beside, ahead_s, seconds, dead_s
):
    """Its last minute's watches come one by one, each with new batches."""

    def said(s):
        return running(s := min(s, 56)) | {"until_t": T + ahead_s - dead_s + s // 8 * 8}

    assert sent(beside(said, seconds=seconds)) == list(range(0, seconds, 2))


def test_nor_do_those_that_come_whenever_its_craft_is_in_reach_again(beside):
    def said(s):
        return s % 100 < 50 and running(s)

    assert sent(beside(said)) == list(range(0, SECONDS, 2))


def test_a_restarted_owners_batches_vouch_for_nothing_that_it_missed(beside):
    """It dies at 80 s, and its heir sends a backlog from 96 s on."""

    def said(s):
        return {
            "batches": s if s >= 96 else min(s, 80),
            "until_t": T + min(s, 80),
            "is_alone": True,
        }

    assert set(sent(beside(said, seconds=106))) >= set(range(82, 106, 2))


@pytest.mark.parametrize(
    "news",
    [
        [(0, 6, 41), (2, 26, 64), (22, 26, 73)],
        [(0, 25, 64), (2, 26, 64), (8, 26, 70), (22, 27, 71)],
        [(0, 6, 41), (2, 25, 64), (4, 26, 64), (10, 26, 70), (22, 27, 71)],
        [(0, 24, 52), (24, 25, 53), (26, 26, 54)],
    ],
)
def test_old_watches_vouch_for_nothing_that_come_as_craft_boot(beside, news):
    """From that second on, the owner has so many batches, and a watch that ends then. This craft's
    own disk has the oldest, its keepers have later ones, and the owner's craft has the last."""

    def said(s):
        _, batches, until_t = max(its for its in news if its[0] <= s)
        return {"batches": batches, "until_t": T - 100 + until_t, "is_alone": True}

    assert sent(beside(said, seconds=28)) == list(range(0, 28, 2))
