"""The work of a fuse and of a read, counted in pairs of a point and a stay that reaches it."""

from concurrent.futures import ThreadPoolExecutor
from threading import Lock

import numpy as np
import pytest

from wakemap import model
from wakemap.area import Area
from wakemap.lab.bench import ageing
from wakemap.lab.worlds import make_world
from wakemap.model.publish.stays import Stays

CRAFT = 24
pytestmark = pytest.mark.long


@pytest.fixture(scope="module")
def patrols():
    """The bodies of some craft after ten minutes, and after twelve."""
    world = make_world("patrol", 184_001, Area(), CRAFT)
    early, late = (
        {f"{craft}-1": its.coarse for craft, its in ageing.age_here(world, s, range(CRAFT)).items()}
        for s in (600, 720)
    )
    return early, {name: late[name] for name in early if late[name] != early[name]}


@pytest.fixture
def pairs(monkeypatch):
    """Gives their number since it was last called."""
    tested, plain = [], Stays.covering_in_parts

    def counted(stays, x, y):
        for part in plain(stays, x, y):
            tested.append(len(part[0]))
            yield part

    def taken():
        count, tested[:] = sum(tested), []
        return count

    monkeypatch.setattr(Stays, "covering_in_parts", counted)
    return taken


def prepared(fuser, bodies):
    list((fused := fuser.fuse(bodies)).prepare())
    return fused


def answers(fused, x, y):
    found = fused.velocity(x, y)
    return fused.patterns, found.pattern, found.mean, found.density, *fused.watched(x, y)


def test_a_fuse_samples_little_more_than_the_stays_of_the_streams_that_changed(patrols, pairs):
    (early, late), fuser = patrols, model.Fuser()
    prepared(fuser, early)
    from_nothing = pairs()
    prepared(fuser, {name: model.only_counted(body, 5) for name, body in early.items()})
    counted = pairs()
    prepared(fuser, early | dict([next(iter(late.items()))]))
    one = pairs()
    assert counted == 0 and 0 < one < from_nothing / 3


def test_a_prepared_map_samples_only_the_points_that_are_asked_for(patrols, pairs):
    fused = prepared(model.Fuser(), patrols[0])
    x, y = fused.cells.mean[7:8, :2].T
    pairs()
    assert fused.patterns and all(fused.margin(pattern.id) for pattern in fused.patterns)
    assert pairs() == 0
    fused.density_margins(x, y, fused.velocity(x, y).density)
    assert 0 < pairs() < 100


def test_a_map_that_is_read_while_the_next_are_prepared_answers_as_a_fresh_one(patrols):
    (bodies, late), fuser, rng = patrols, model.Fuser(lock=Lock()), np.random.default_rng(0)
    shown, views = prepared(fuser, bodies), ("all", "present")
    with ThreadPoolExecutor(1) as behind:
        for change in list(late.items())[:8]:
            x, y = shown.cells.mean[rng.integers(len(shown.cells.mean), size=30), :2].T
            following = behind.submit(prepared, fuser, newer := bodies | dict([change]))
            maps = shown, model.Fuser().fuse(bodies)
            got, fresh = (
                [
                    answers(its, x, y)
                    for its in (*map(fused.during, views), fused.at(ageing.START_T))
                ]
                for fused in maps
            )
            for (listed, *columns), (due, *due_columns) in zip(got, fresh, strict=True):
                assert listed == due
                for column, due_column in zip(columns, due_columns, strict=True):
                    np.testing.assert_allclose(column, due_column, atol=1e-9)
            bodies, shown = newer, following.result()
