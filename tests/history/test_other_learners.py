"""An open day outlasts an upgrade to a release whose learner differs."""

from dataclasses import replace

import pytest
from history.lanes import AN_HOUR, GRID, MONDAY, scans
from history.test_days import LINE, Craft, ask  # noqa: F401

from wakemap import model
from wakemap.model import learner


def another_state(monkeypatch):
    monkeypatch.setattr(learner, "STATE_FORMAT", learner.STATE_FORMAT + 1)


def other_results(monkeypatch):
    fold = model.Learner.fold

    def shifted(its, batch, hint):
        return fold(its, replace(batch, y=batch.y + 1), hint)

    monkeypatch.setattr(model.Learner, "fold", shifted)


@pytest.mark.parametrize("upgrade", [another_state, other_results])
def test_the_batches_since_the_checkpoint_stay_in_their_day(ask, monkeypatch, upgrade):  # noqa: F811
    craft = Craft().fold(scans(GRID.start(MONDAY) + 3600, 120, 30))
    upgrade(monkeypatch)
    craft.boot()
    craft.fold(scans(GRID.start(MONDAY + 1) + 3600, 2, 30))
    day = ask(LINE, craft)
    assert (day["hours"], day["rightward"]) == pytest.approx((1, AN_HOUR), rel=0.05)
