"""`wakemap.Map`, as its user sees it."""

import copy
import multiprocessing
import pickle
import re
import subprocess
import sys
from pathlib import Path

import msgspec
import numpy as np
import pandas as pd
import pyarrow
import pytest
from halls import COURSES, PLACES, START_T, hall
from matplotlib.figure import Figure
from scipy.stats import multivariate_normal

import wakemap
from wakemap import model, replies
from wakemap.area import Area
from wakemap.client import ClientError
from wakemap.lab.launcher import LocalFleet

ROOT = Path(__file__).parents[2]
pytestmark = pytest.mark.filterwarnings("error::UserWarning")


def learned(*rows, **options):
    traffic = wakemap.Map(scale=0.01, **options)
    for some in rows:
        traffic.update(some)
    return traffic


def said(traffic):
    found = traffic.velocity(**PLACES)
    return traffic.measurements, traffic.patterns(), found.to_frame().to_json(double_precision=12)


def later(seed, turn):
    return hall(seed, start_t=START_T + 120 * turn)


@pytest.mark.parametrize("seed", range(188_000, 188_003))
@pytest.mark.parametrize("speed", [0.3, 1.3, 4])
def test_a_hall_has_three_patterns_in_its_own_units(seed, speed):
    rows = hall(seed, speed=speed)
    traffic = learned(rows)
    patterns = msgspec.convert(traffic.patterns(), list[replies.Pattern])
    assert sorted(round(its["course"] / 90) % 4 for its in patterns) == [0, 1, 3]
    assert traffic.other + sum(its["measurements"] for its in patterns) == len(rows["t"])
    for its in patterns:
        box = its["extent"]
        assert its["speed"] == pytest.approx(speed, rel=0.1)
        assert max(box["x1"] - box["x0"], box["y1"] - box["y0"]) == pytest.approx(20, rel=0.25)
        assert rows["t"].min() - 60 < its["first_seen"] < its["last_seen"] < rows["t"].max() + 60
    found = traffic.velocity(**PLACES).heaviest()
    assert np.c_[found.vx, found.vy] == pytest.approx(speed * COURSES, abs=0.12 * speed)
    assert np.sqrt(found.cov[0, 0, 0]) == pytest.approx(0.11 * speed, rel=0.5)


def test_counts_and_densities_are_in_the_halls_units():
    rows = hall(188_003, walkers=300)
    traffic = learned(rows)
    x, y = np.meshgrid(*[np.arange(-2, 22, 0.4)] * 2)
    water = traffic.velocity(x=x, y=y).densities
    # Ten walkers enter in the time that one takes to cross.
    assert sum(its["vessels"] for its in traffic.patterns()) == pytest.approx(10, rel=0.15)
    assert np.nansum(water.density) * 0.4**2 / 1e6 == pytest.approx(10, rel=0.2)
    assert water.density_low[20, 12] < water.density[20, 12] < water.density_high[20, 12]
    assert water.watched_s[20, 12] == pytest.approx(np.ptp(rows["t"]), rel=0.1)
    assert water.last_watched[20, 12] == pytest.approx(rows["t"].max(), abs=30)


@pytest.mark.parametrize("start_t", [0, 4_100_000_000])
def test_the_least_scale_takes_any_time(start_t):
    traffic = wakemap.Map(scale=0.001).update(hall(188_004, 60, 2, 0.3, start_t=start_t))
    assert [round(its["first_seen"] - start_t, -2) for its in traffic.patterns()] == [0, 0, 0]


@pytest.mark.parametrize("side_m", [5, 20, 100, 500])
def test_a_small_site_is_told_of_a_scale_that_works(side_m):
    rows = hall(188_005, side_m=side_m)
    with pytest.warns(UserWarning, match="scale=") as caught:
        assert wakemap.Map().update(rows).patterns() == []
    scale = float(re.search(r"scale=([\d.]+)", str(caught[0].message))[1])
    assert len(wakemap.Map(scale=scale).update(rows).patterns()) == 3


def test_a_frame_at_a_time_gives_no_warning_and_keeps_its_ids():
    frame, traffic, ids = pd.DataFrame(hall(188_006)), learned(), []
    for _, some in frame.groupby(frame.t // 2):
        ids.append({its["id"] for its in traffic.update(some).patterns()})
    assert len(ids[-1]) == 3
    assert ids[len(ids) // 2] == ids[-1]


def test_the_order_and_the_form_of_rows_do_not_matter():
    rows = hall(188_007)
    rows["t"] = rows["t"].round()
    frame = pd.DataFrame(rows).sample(frac=1, random_state=0).assign(note="a", lon=0, lat=0)
    dates = pd.to_datetime(frame.t, unit="s")
    zoned = dates.dt.tz_localize("UTC").dt.tz_convert("Asia/Tokyo")
    lists = {name: column.tolist() for name, column in rows.items()}
    forms = lists, frame, frame.assign(t=dates), frame.assign(t=zoned), frame.to_records()
    forms += (pyarrow.table(rows),)
    assert [said(learned(form)) for form in forms] == [said(learned(rows))] * len(forms)
    named = frame.assign(track=frame.track.map("walker {}".format).astype("category"))
    assert (
        len(learned(named).patterns()) == len(learned(frame.drop(columns="track")).patterns()) == 3
    )


def test_older_rows_may_come_later():
    traffic = learned(*(later(188_008 + turn, turn) for turn in (2, 0, 1)))
    assert [its["measurements"] for its in traffic.patterns()] == pytest.approx(
        [2400] * 3, rel=0.05
    )


def test_an_empty_map_answers():
    traffic = learned(pd.DataFrame(hall(0)).head(0))
    assert (traffic.patterns(), traffic.measurements, traffic.other) == ([], 0, 0)
    assert np.isnan(traffic.velocity(**PLACES).heaviest().vx).all()
    assert traffic.velocity(x=[], y=[]).shape == (0,)
    assert np.isfinite(traffic.log_density(hall(0, 1))).all()
    assert traffic.plot(Figure().add_subplot()).texts[0].get_text() == "No patterns yet"


def test_degrees_need_a_centre():
    rows = hall(188_011)
    lon, lat = Area(-74, 40.6, 0, 0).to_lonlat(rows.pop("x"), rows.pop("y"))
    with pytest.raises(wakemap.WakemapError, match="centre="):
        learned(rows | {"lon": lon, "lat": lat})
    with pytest.raises(wakemap.WakemapError, match="centre="):
        learned().velocity(lon=0, lat=0)
    traffic = learned(rows | {"lon": lon, "lat": lat}, centre=(-74, 40.6))
    assert traffic.velocity(lon=lon[5], lat=lat[5]).heaviest().vx == pytest.approx(1.3, rel=0.15)
    assert [its["centre"]["lat"] for its in traffic.patterns()] == pytest.approx(
        [lat.mean()] * 3, abs=1e-4
    )
    assert traffic.plot(Figure().add_subplot()).get_xlim() == pytest.approx((-74, -74), abs=1e-3)


def test_a_watch_is_heeded():
    rows = hall(188_012)
    watch = {"seconds": 2 * np.ptp(rows["t"]), "x": 10, "y": 10, "range_m": 16}
    corners = {"x": [-1, 21, 21, -1], "y": [-1, -1, 21, 21]}
    for given in watch, {"seconds": watch["seconds"], "polygon": corners}:
        water = learned(rows | {"watch": given}).velocity(x=[10, 50], y=10).densities
        assert water.watched_s == pytest.approx([watch["seconds"], 0], rel=0.05)
    assert learned().update(None, watch | {"t": START_T}).velocity(x=9, y=9).densities.watched_s > 0
    with pytest.raises(ClientError, match="far outside the `watch`"):
        learned().update(rows, watch | {"x": 300})


@pytest.mark.parametrize(
    ("name", "value", "why"),
    [
        ("x", np.nan, "row 2000: x is missing or not finite .* nothing has changed"),
        ("vx", 101, "row 2000: the speed is over 100 m/s"),
        ("vx", 30, "row 2000 moves faster than 21.5 m/s, at a `scale` of 0.01"),
        ("t", -1, "row 2000 has a `t` below 0"),
        ("t", 1.7e12, "row 2000 .* not milliseconds"),
        ("y", 4e6, "row 2000 lies over 100 km from the area"),
        ("y", 4e3, "row 2000 lies over 1000 m from the area, at a `scale` of 0.01"),
    ],
)
def test_a_bad_row_is_named_and_changes_nothing(name, value, why):
    traffic, bad = learned(first := later(188_013, 0)), later(188_014, 1)
    bad[name][2000] = value
    with pytest.raises(ClientError, match=why):
        traffic.update(bad)
    assert said(traffic.update(good := later(188_014, 1))) == said(learned(first, good))


def test_an_interrupted_update_changes_nothing(monkeypatch):
    traffic, fold = learned(first := later(188_013, 0)), model.Learner.fold

    def interrupted(*arguments):
        fold(*arguments)
        raise KeyboardInterrupt

    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(model.Learner, "fold", interrupted)
        traffic.update(later(188_015, 1))
    assert said(traffic.update(good := later(188_014, 1))) == said(learned(first, good))


@pytest.mark.parametrize(
    ("call", "why"),
    [
        (lambda: wakemap.Map(scale=0), "`scale` is a number"),
        (lambda: wakemap.Map(scale="0.1"), "`scale` is a number"),
        (lambda: wakemap.Map(centre=(40, -100)), "`centre` is"),
        (lambda: wakemap.Map(centre=3), "`centre` is"),
        (lambda: learned([(0, 1, 1, 1, 1)]), "rows are columns"),
        (lambda: learned({"t": [0], "x": [0], "y": [0]}), "no column vx, vy"),
        (lambda: learned(hall(0) | {"vy": [0]}), "of one length"),
        (lambda: learned(pd.DataFrame(hall(0)).rename(columns={"track": "tracks"})), "rename it"),
        (lambda: learned().update(hall(0), {"seconds": 1, "polygon": 3}), "watch.polygon"),
        (lambda: learned().update(hall(0), {"seconds": object()}), "watch.seconds"),
        (lambda: learned().velocity(x=[1]), "x= and y="),
        (lambda: learned().velocity(x=[1, 2], y=[1, 2, 3]), "one shape"),
        (lambda: learned().velocity(x=[1, np.nan], y=1), "row 1 .* not finite"),
        (lambda: learned().log_density({"x": [0], "y": [0]}), "no column vx, vy"),
        (lambda: learned().merge(hall(0)), "takes a Map"),
        (lambda: learned().merge(wakemap.Map()), "same `scale`"),
        (lambda: learned().merge(learned(centre=(1, 2))), "same `centre`"),
    ],
)
def test_a_mistake_is_named(call, why):
    with pytest.raises(wakemap.WakemapError, match=why):
        call()


def test_log_density_is_that_of_the_candidates():
    traffic, fresh = learned(hall(188_016)), pd.DataFrame(hall(188_017, 6))
    fresh = fresh.drop(columns="t").rename(columns={"track": "track_id"})
    found, expected = traffic.velocity(x=fresh.x, y=fresh.y).to_frame(), np.zeros(len(fresh))
    for its in found.itertuples():
        cov = [[its.cov_xx, its.cov_xy], [its.cov_xy, its.cov_yy]]
        for part in its.parts or [its._asdict() | {"cov": cov}]:
            normal = multivariate_normal((part["vx"], part["vy"]), part["cov"])
            expected[its.point] += part["weight"] * normal.pdf(fresh.loc[its.point, ["vx", "vy"]])
    logs = traffic.log_density(fresh)
    assert np.exp(logs) == pytest.approx(expected, rel=1e-2)
    assert (
        logs.mean() > 1 > -3 > traffic.log_density(fresh.assign(vx=-fresh.vx, vy=-fresh.vy)).mean()
    )


@pytest.mark.parametrize("place", [(3, 6), (300, 300)])
def test_log_density_integrates_to_one(place):
    vx, vy = (its.ravel() for its in np.meshgrid(*[np.arange(-5, 5, 0.06)] * 2))
    rows = pd.DataFrame({"x": place[0], "y": place[1], "vx": vx, "vy": vy})
    total = np.exp(learned(hall(188_016)).log_density(rows)).sum() * 0.06**2
    assert total == pytest.approx(1, abs=0.01)


def test_merges_count_everything_once_in_any_order():
    a, b, c = (learned(later(188_020 + n, 0)) for n in range(3))
    assert said(a.merge(b)) == said(a.merge(b).merge(a)) == said(learned().merge(b).merge(a))
    old = copy.copy(b)
    b.update(later(188_023, 1))
    c.merge(a).merge(b).merge(old)
    a.merge(b).update(later(188_024, 1))
    b.merge(c).merge(a)
    assert said(c.merge(b)) == said(a.merge(c)) == said(b)
    assert (old.measurements, b.measurements, len(b.patterns())) == (2400, 5 * 2400, 3)


def test_sensors_of_two_halves_make_whole_patterns():
    frame = pd.DataFrame(hall(188_025, 120))
    with pytest.warns(UserWarning, match="If that is the whole site"):
        west = learned(frame[frame.x < 7])
    patterns = west.merge(learned(frame[frame.x >= 7])).patterns()
    assert sorted(len(its["craft"]) for its in patterns) == [1, 2, 2]


def test_two_sensors_that_began_with_the_same_rows_both_count():
    a, b = learned(rows := later(188_026, 0)), learned(rows, later(188_027, 1))
    assert said(a.merge(b)) == said(b.merge(a))
    assert a.measurements == 3 * 2400 == a.other + sum(its["measurements"] for its in a.patterns())


@pytest.mark.parametrize("copied", [copy.copy, lambda its: pickle.loads(pickle.dumps(its))])
def test_a_copy_goes_its_own_way_and_merges_back(copied):
    a = learned(later(188_028, 0))
    b = copied(a)
    assert said(a) == said(b)
    a.update(later(188_029, 1))
    b.update(later(188_030, 1)).update(later(188_031, 2))
    assert (a.measurements, b.measurements) == (2 * 2400, 3 * 2400)
    assert a.merge(b).measurements == b.merge(a).measurements == 4 * 2400


@pytest.mark.filterwarnings("ignore:.*fork")
def test_so_does_a_forked_process():
    traffic, context = learned(later(188_028, 0)), multiprocessing.get_context("fork")
    ours, theirs = context.Pipe()
    child = context.Process(target=lambda: theirs.send(traffic.update(later(188_029, 1))))
    child.start()
    theirs.close()
    assert traffic.update(later(188_030, 1)).merge(ours.recv()).measurements == 3 * 2400
    child.join()


def many_lanes(seed, start_t):
    """256 short lanes on a grid, each with a velocity of its own and eight vessels."""
    rng, (track, step) = np.random.default_rng(seed), np.divmod(np.arange(256 * 8 * 6), 6)
    lane = track % 256
    velocity = (2 * 1.3 ** (np.arange(256) % 13) * np.exp(2.4j * np.arange(256)))[lane]
    seconds = 300 * (step - 2.5) / abs(velocity)
    place = 4000 * (lane % 16 + 1j * (lane // 16)) + velocity * seconds
    place += (rng.normal(0, 30, (256 * 8, 2)) @ (1, 1j))[track]
    velocity += rng.normal(0, 0.1, (len(track), 2)) @ (1, 1j)
    columns = start_t + track + seconds, place.real, place.imag, velocity.real, velocity.imag
    return pd.DataFrame(dict(zip(("t", "x", "y", "vx", "vy"), columns, strict=True), track=track))


@pytest.mark.long
@pytest.mark.parametrize("updates", [1, 40])
def test_it_has_room_for_more_than_one_summary_holds(updates):
    frame, traffic, shore = many_lanes(188_034, START_T), wakemap.Map(), wakemap.Map()
    for _, some in frame.groupby(pd.cut(frame.t, updates), observed=True):
        shore.merge(traffic.update(some))
    assert traffic.measurements == shore.measurements == len(frame)
    assert traffic.patterns() == shore.patterns()
    assert len({name for its in traffic.patterns() for name in its["craft"]}) >= 8
    found = traffic.velocity(x=(some := frame[::50]).x, y=some.y).heaviest()
    assert np.mean(np.hypot(found.vx - some.vx, found.vy - some.vy) < 1) > 0.95
    stored = pickle.loads(pickle.dumps(traffic)).update(many_lanes(188_035, START_T + 2400))
    assert shore.merge(stored).measurements == 2 * len(frame)


def test_the_plot_has_the_hall_and_its_patterns():
    traffic = learned(hall(188_032))
    axes = traffic.plot(Figure().add_subplot())
    assert (*axes.get_xlim(), *axes.get_ylim()) == pytest.approx((0, 20, 0, 20), abs=3)
    labels = {text.get_text().split()[0] for text in axes.get_legend().get_texts()}
    assert labels == {its["id"] for its in traffic.patterns()}


def python(program, folder):
    return subprocess.check_output([sys.executable, *program], cwd=folder, text=True)


def test_it_loads_on_first_use_and_opens_nothing(tmp_path):
    program = """if True:
        import sys, threading, wakemap
        assert "numpy" not in sys.modules
        def refuse(event, arguments):
            assert not event.startswith(("socket.", "sqlite3.", "_thread.start")), event
            assert event != "open" or "w" not in str(arguments[1]), arguments
        sys.addaudithook(refuse)
        traffic = wakemap.Map().update({"t": [0], "x": [0], "y": [0], "vx": [1], "vy": [1]})
        traffic.patterns(), traffic.velocity(x=0, y=0)
        print(traffic.measurements, threading.active_count(), "matplotlib" in sys.modules)
    """
    assert python(["-Bc", program], tmp_path) == "1 1 False\n"


@pytest.mark.long
def test_the_manuals_program_and_the_example(tmp_path):
    text = (ROOT / "docs/library.md").read_text()
    program = "".join(re.findall("```python\n(.*?)```", text, re.S))
    assert python(["-Werror::UserWarning", "-c", program], tmp_path) == "".join(
        re.findall("```text\n(.*?)```", text, re.S)
    )
    assert "3 patterns" in python([ROOT / "examples/hall.py", "hall.png"], tmp_path)
    assert (tmp_path / "hall.png").read_bytes().startswith(b"\x89PNG")


@pytest.mark.long
def test_it_answers_as_craft_do(tmp_path):
    rows, points = hall(188_033, 90, 8000, 6), {k: np.multiply(v, 400) for k, v in PLACES.items()}
    with LocalFleet(tmp_path / "fleet", 3):
        with wakemap.Sensor.of_fleet(tmp_path / "fleet") as sensor:
            saved = sensor.send(rows)
        subprocess.check_call(
            [sys.executable, "-m", "wakemap", "settle", "--fleet", tmp_path / "fleet"]
        )
        with wakemap.Operator.of_fleet(tmp_path / "fleet") as operator:
            operator.include(saved.token)
            listed, field = operator.patterns("all"), operator.velocity("all", **points).heaviest()
    traffic = wakemap.Map().update(rows)
    assert [its.keys() for its in traffic.patterns()] == [its.keys() for its in listed["patterns"]]
    assert (traffic.measurements, traffic.other) == (listed["measurements"], listed["other"])
    own = traffic.velocity(**points).heaviest()
    for name in "vx", "vy", "cov", "weight", "density":
        assert getattr(own, name) == pytest.approx(getattr(field, name), rel=0.02, abs=0.02)
