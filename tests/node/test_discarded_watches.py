"""Which of a ledger's batches a craft calls discarded."""

import asyncio
from types import SimpleNamespace

import numpy as np
import pytest

from wakemap import model
from wakemap.node.reading.water import Discard, Listeners, Sample
from wakemap.replication import joined
from wakemap.roster import Roster

BOOT, T = joined(0, 7, 1), 1_800_000_000


@pytest.fixture
def is_discarded(monkeypatch):
    async def in_worker(work):
        return work()

    def ask(generation, then=None, is_watched=False, is_counted=True):
        monkeypatch.setattr(model, "generation", lambda _: generation)
        monkeypatch.setattr(model, "watched_hours", lambda *_: np.array([[0, 99 * is_watched]]))
        roster = Roster(2, ("a",), discards={"a": generation})
        craft = SimpleNamespace(me=0, others=set(), ready=True, roster=roster, silent=list)
        craft.summaries = {BOOT: SimpleNamespace(body=b"", fine=None)}
        craft.reflects = lambda _: is_counted
        tokens = SimpleNamespace(feed=int, version=lambda _: {BOOT: 1})
        asked = Sample([], [], [], [], watches=[("token", 10, 20, 0 if then else -1)])
        asked.generations = [[(0, then)]] if then else []
        listeners = Listeners(craft, SimpleNamespace(in_worker=in_worker), tokens)
        return asyncio.run(listeners.covered(asked)).discarded == [0]

    return ask


@pytest.mark.parametrize("is_watched", [True, False])
@pytest.mark.parametrize(
    ("known", "generation", "expected"),
    [(2, 2, False), (2, 1, False), (2, 3, True), (2, T, True), (T, T, False), (T, T + 1, True)],
)
def test_only_a_discard_that_its_run_did_not_know_takes_a_batch(
    is_discarded, known, generation, expected, is_watched
):
    assert is_discarded(generation, Discard(known, 50_000), is_watched) == expected


@pytest.mark.parametrize("is_counted", [True, False])
def test_a_batch_of_an_earlier_release_is_not_taken_for_being_lost(is_discarded, is_counted):
    assert is_discarded(1, is_counted=is_counted) == is_counted


@pytest.mark.parametrize("is_watched", [True, False])
def test_but_a_later_releases_discard_takes_it_unless_its_hours_are_watched(
    is_discarded, is_watched
):
    assert is_discarded(T, is_watched=is_watched, is_counted=False) != is_watched
