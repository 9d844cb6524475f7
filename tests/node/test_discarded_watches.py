"""Which of a ledger's batches a craft calls discarded."""

import asyncio
from types import SimpleNamespace

import numpy as np
import pytest

from wakemap import model
from wakemap.node.reading.water import Discard, Listeners, Sample
from wakemap.replication import joined
from wakemap.roster import Moment, Roster

BOOT = joined(0, 7, 1)


@pytest.fixture
def is_discarded(monkeypatch):
    async def in_worker(work):
        return work()

    def ask(generation, moment, then=None, is_watched=False, is_counted=True):
        monkeypatch.setattr(model, "generation", lambda _: generation)
        monkeypatch.setattr(model, "watched_hours", lambda *_: np.array([[0, 99 * is_watched]]))
        roster = Roster(2, ("a",), discards={"a": generation}, discarded_at={"a": moment})
        craft = SimpleNamespace(me=0, others=(), ready=True, roster=roster)
        craft.summaries = {BOOT: SimpleNamespace(body=b"", fine=None)}
        craft.reflects = lambda _: is_counted
        tokens = SimpleNamespace(feed=int, version=lambda _: {BOOT: 1})
        asked = Sample([], [], [], [], watches=[("token", 10, 20, 0 if then else -1)])
        asked.generations = [[(0, then)]] if then else []
        listeners = Listeners(craft, SimpleNamespace(in_worker=in_worker), tokens)
        return asyncio.run(listeners.covered(asked)).discarded == [0]

    return ask


@pytest.mark.parametrize(
    ("generation", "given_t", "expected"),
    [
        pytest.param(2, 50, False, id="the same"),
        pytest.param(3, 50, False, id="renumbered"),
        pytest.param(1, 40, False, id="an earlier one, after a restore"),
        pytest.param(2, 60, True, id="the same number, after a restore"),
        pytest.param(1, 60, True, id="a lower number, after a restore"),
        pytest.param(3, 40, True, id="by a slow clock"),
    ],
)
def test_only_a_discard_that_its_run_did_not_know_takes_a_batch(
    is_discarded, generation, given_t, expected
):
    moment = Moment("id", given_t, 0, True, given_t, round=7)
    assert is_discarded(generation, moment, then=Discard(2, 50_000)) == expected


@pytest.mark.parametrize("is_counted", [True, False])
def test_a_batch_of_an_earlier_release_is_not_taken_for_being_lost(is_discarded, is_counted):
    assert is_discarded(1, Moment("id", None, 0), is_counted=is_counted) == is_counted


@pytest.mark.parametrize(("last", "has_ended"), [(8, False), (7, True), (7, False)])
def test_another_files_hours_save_no_batch_of_a_boot_that_had_ended(is_discarded, last, has_ended):
    moment = Moment("id", 50, 0, True, 50, round=last, has_ended=has_ended)
    assert is_discarded(1, moment, is_watched=True) == (last > 7 or has_ended)
