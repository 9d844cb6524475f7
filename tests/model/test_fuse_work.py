"""The work of a fuse and of a read, counted in pairs of a point and a stay that reaches it."""

import tracemalloc
from concurrent.futures import ThreadPoolExecutor
from threading import Lock

import numpy as np
import pytest
from passages import Fleet
from regular_traffic import departures, disc, observe, reports, route

from wakemap import model
from wakemap.area import Area
from wakemap.lab.accuracy.timetables import MIDDLE, MONDAY_T
from wakemap.lab.bench import ageing
from wakemap.lab.worlds import make_world
from wakemap.model.fuse.posterior import footprints
from wakemap.model.fuse.present.week import Week
from wakemap.model.publish import body
from wakemap.model.publish.stays import Stays
from wakemap.model.publish.week import Timetables
from wakemap.questions import grid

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
    prepared(fuser, {name: model.only_counted(its, 5) for name, its in early.items()})
    counted = pairs()
    prepared(fuser, early | dict([next(iter(late.items()))]))
    one = pairs()
    assert counted == 0 and 0 < one < from_nothing / 3


def test_each_cell_takes_little_memory_in_a_map_and_while_a_grid_is_drawn():
    world = make_world("mixed", 188_503, area := Area(), 300)
    aged = ageing.age_here(world, 1200, range(0, 300, 75))
    lon, lat = area.to_lonlat([0, area.width_m], [0, area.height_m])

    def cells_and_bytes(copies):
        bodies = {f"{k}-{n}": its.coarse for k, its in aged.items() for n in range(copies)}
        tracemalloc.start()
        try:
            fused = prepared(model.Fuser(), bodies)
            held, _ = tracemalloc.get_traced_memory()
            tracemalloc.reset_peak()
            grid.shares(fused, area, (lon[0], lat[0], lon[1], lat[1]), 100, 60)
            return len(fused.cells.usual), held, tracemalloc.get_traced_memory()[1] - held
        finally:
            tracemalloc.stop()

    cells_and_bytes(1)  # It imports what they need.
    cells, held, drawing = np.subtract(cells_and_bytes(120), cells_and_bytes(60))
    assert cells > 5000 and held < 1820 * cells and drawing < 430 * cells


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


def everything(fused, x, y):
    found = fused.velocity(x, y)
    margins = fused.density_margins(x, y, found.density)
    return fused.cells.vessels, found.weight, found.mean, found.cov, found.density, *margins[:2]


def test_no_earlier_read_or_map_changes_a_bit_of_an_answer(patrols):
    (early, late), fuser, rng = patrols, model.Fuser(), np.random.default_rng(1)
    places = prepared(fuser, early).cells.mean[:, :2]
    for count in 300, 1, 7:
        fuser.fuse(early).velocity(*rng.permutation(places)[:count].T)
    newer = early | dict(list(late.items())[:5])
    for count in 1, 1, 5, 200:
        x, y = rng.permutation(places)[:count].T
        used, fresh = (everything(its.fuse(newer), x, y) for its in (fuser, model.Fuser()))
        np.testing.assert_equal(used, fresh)


def test_a_core_is_fitted_once_for_as_long_as_its_cell_stays(patrols, monkeypatch):
    (early, late), fuser, fitted, plain = patrols, model.Fuser(), [], np.linalg.solve
    x, y = prepared(fuser, early).cells.mean[:, :2].T

    def counted(a, b):  # Only a core has five unknowns.
        fitted.append(len(a) * (a.shape[1:] == (5, 5)))
        return plain(a, b)

    def steps(bodies):
        fused = prepared(fuser, bodies)
        fitted.clear()
        fused.density(x, y), fused.during("all").density(x, y)
        return sum(fitted)

    monkeypatch.setattr(np.linalg, "solve", counted)
    first, again, after_a_review = map(steps, (early, early, early | dict([*late.items()][:1])))
    assert first > len(x) and again == 0 and after_a_review < first / 8


def test_a_point_tries_only_the_stays_of_the_streams_around_it(patrols, monkeypatch):
    fused, tried, plain = prepared(model.Fuser(), patrols[0]), [], Stays.covering_in_parts

    def counted(own, x, y):
        tried.append(len(own.table) * len(x))
        return plain(own, x, y)

    monkeypatch.setattr(Stays, "covering_in_parts", counted)
    for x, y in (places := fused.cells.mean[::40, :2]):
        everything(fused, [x], [y])
    all_stays = sum(len(body.watched(its).table) for its in patrols[0].values())
    assert 0 < sum(tried) / len(places) < all_stays / 4


def test_few_cells_are_asked_whether_a_point_among_traffic_has_an_answer(patrols, monkeypatch):
    fused, asked, plain = prepared(model.Fuser(), patrols[0]), [], footprints.beyond_m
    monkeypatch.setattr(footprints, "beyond_m", lambda *its: asked.append(its[0]) or plain(*its))
    cells = fused.cells
    x, y = (cells.mean[:, :2] + cells.root[:, :2, 0]).T
    assert len(set(fused.velocity(x, y).point)) == len(x) >= sum(map(len, asked))


def test_an_index_finds_the_same_cells_as_a_search_of_all_and_tries_few(monkeypatch):
    rng, tried, plain = np.random.default_rng(2), [], footprints.reaching
    xy = rng.uniform(0, 40_000, (2, 500)).repeat(41, axis=1) + rng.normal(0, 700, (2, 20_500))
    index = footprints.Index(places := np.vstack([xy, rng.uniform(300, 900, 20_500)]))
    monkeypatch.setattr(footprints, "reaching", lambda *its: tried.append(its[1]) or plain(*its))
    for box in map(footprints.box, xy.T[::-999, None]):
        assert len(found := index.reaching(box)) and found.tolist() == plain(box, places).tolist()
    assert np.mean([each.shape[1] for each in tried]) < 20_500 / 4


@pytest.fixture(scope="module")
def shifts():
    """Twelve radars in a row after two hours, and each after ten minutes more."""
    fleet, later = Fleet(), {}
    lanes = {str(k): MIDDLE + 1500j * k for k in range(12)}
    rows = {k: reports(route(departures(range(-1, 3)), at, 2000)) for k, at in lanes.items()}
    for hours, bodies in ((0, 2), early := {}), ((2, 2.15), later):
        for name, middle in lanes.items():
            observe(fleet, name, rows[name], hours, 600, disc(middle, 2000))
        bodies.update(fleet.coarse)
    return early, later


def other_times(fused):
    x, y = fused.cells.mean[:3, :2].T
    maps = fused.during("all"), fused.at(MONDAY_T + 4000)
    return [(its.patterns, *everything(its, x, y)) for its in maps]


def test_only_the_streams_that_changed_lay_out_their_hours_again(shifts, monkeypatch):
    (early, later), fuser, calls, plain = shifts, model.Fuser(), [], Timetables.watched_s
    other_times(fuser.fuse(early))
    monkeypatch.setattr(Timetables, "watched_s", lambda *its: calls.append(its[0]) or plain(*its))
    found = other_times(fuser.fuse(newer := early | {"5": later["5"]}))
    assert len(set(calls)) == 1
    np.testing.assert_equal(found, other_times(model.Fuser().fuse(newer)))


def test_maps_are_prepared_for_other_times_only_while_those_are_asked_about(shifts, monkeypatch):
    (bodies, later), fuser, laid_out, plain = shifts, model.Fuser(), [], Week.__init__
    monkeypatch.setattr(Week, "__init__", lambda *its: laid_out.append(1) or plain(*its))
    ahead = []
    for count, name in enumerate(list(later)[:9]):
        laid_out.clear()
        fused = prepared(fuser, bodies := bodies | {name: later[name]})
        ahead.append(len(laid_out))
        if count < 3:
            other_times(fused)
    assert ahead == [0, 0, 1, 1, 1, 1, 0, 0, 0]
