"""What a batch says that it watched: read by the API, and sent by the client."""

import msgspec
import numpy as np
import pytest
from calls import Caller, rows

import wakemap
from wakemap.area import Area
from wakemap.batch import Batch, Disc, Polygon, Squares, Watch
from wakemap.client import NotSaved, body_of
from wakemap.client._arrays import Table, older
from wakemap.client._http import encode
from wakemap.node.refusal import Refusal
from wakemap.node.writing import batches

T = 1.7e9
DISC = {"seconds": 1.0, "x": 1200.0, "y": 31000.0, "range_m": 1800}
NAN = float("nan")


def read(body, **options):
    return batches.read(body, Area(), 200, **options)


def polygon(x, y):
    return {"seconds": 1, "polygon": {"x": x, "y": y}}


@pytest.mark.parametrize(
    "water",
    [
        Disc(1, 2, 300),
        Polygon((0, 90, 90), (0, 0, 50)),
        Squares((-1, 3), (0, 2)),
        Squares((3,), (2,), (7,)),
        Squares((), (), ()),
    ],
)
@pytest.mark.parametrize("count", [0, 2])
def test_a_batch_arrives_as_it_was_made(water, count):
    watch = Watch(T, 2.5, water, "radar", True, 4.0)
    columns = np.full((5, count), 7.0)
    sent = Batch(*columns, watch=watch, age_s=np.ones(count), seconds=np.full(count, 3.0))
    got = read(msgspec.msgpack.decode(encode(body_of(sent))))
    assert got.watch == watch
    assert len(got) == count
    assert not count or (got.age_s.tolist(), got.seconds.tolist()) == ([1, 1], [3, 3])


def test_a_watch_ends_at_the_newest_row_and_is_as_old():
    body = rows(t=[T, T + 2, T + 1], age_s=[9, 7, 8])
    watch = read(body | {"watch": DISC}).watch
    assert (watch.t, watch.age_s) == (T + 2, 7)
    assert read(body | {"watch": DISC | {"t": T + 3}}).watch.age_s == 6


def test_water_may_be_in_degrees_and_a_polygon_closed():
    disc = read(rows(watch={"seconds": 1, "lon": -4, "lat": 53.8, "range_m": 50})).watch.water
    assert (disc.x, disc.y) == pytest.approx((20_000, 20_000))
    ring = {"lon": [-4, -4, -3.9, -4], "lat": [53.8, 53.9, 53.8, 53.8]}
    corners = read(rows(watch={"seconds": 1, "polygon": ring})).watch.water
    assert corners.y == pytest.approx((20_000, 31_130, 20_005), abs=5)


@pytest.mark.parametrize(
    ("watch", "cause"),
    [
        ({"x": 0, "y": 0, "range_m": 5}, "`seconds`"),
        (DISC | {"seconds": -1}, "watch.seconds"),
        (DISC | {"seconds": 1e6}, "watch.seconds"),
        (DISC | {"seconds": NAN}, "watch.seconds"),
        (DISC | {"t": T * 1000}, "watch.t"),
        (DISC | {"range_m": 0}, "watch.range_m"),
        (DISC | {"range_m": None}, "a position with `range_m`"),
        (DISC | {"range": 5}, "unknown field `range`"),
        (DISC | {"y": None}, "the `watch`'s position: give positions either"),
        (DISC | {"x": NAN}, "the `watch`'s position has a `x` that is not finite"),
        (DISC | {"x": 1e308}, "the `watch`'s position lies over 100 km"),
        (DISC | {"source": "\ud800"}, "printable"),
        (DISC | polygon([0, 9, 9], [0, 0, 9]), "needs one of"),
        ({"seconds": 1}, "needs one of"),
        (polygon([], []), "has 0 corners"),
        (polygon([0, 9], [0, 0]), "has 2 corners"),
        (polygon([*range(33)], [n * n for n in range(33)]), "has 33 corners"),
        (polygon([0, 9, 9], [0, 0]), "one length"),
        (polygon([0, 9, 1e6], [0, 0, 9]), "the `polygon`'s corner 2 lies over"),
        (polygon([0, 90, 0, 80], [0, 90, 90, 0]), "crosses itself"),
        (polygon([0, 1, 2], [0, 1, 2]), "holds no water"),
        ({"seconds": 1, "squares": {"column": [1], "row": [1, 2]}}, "one length"),
        ({"seconds": 1, "squares": {"column": [900], "row": [1]}}, "lies over 100 km"),
        ("radar", "watch"),
    ],
)
def test_a_wrong_watch_names_its_cause(watch, cause):
    with pytest.raises(Refusal) as refused:
        read(rows(watch=watch))
    assert refused.value.status == 422
    assert cause in refused.value.fields["error"]


def test_a_watch_without_rows_or_a_time_ends_now():
    batch = read(rows(0, watch=DISC))
    assert (batch.watch.t, batch.watch.age_s) == (pytest.approx(batch.arrived_t, abs=1), 0)


def test_misnamed_rows_do_not_pass_for_empty_water():
    with pytest.raises(Refusal) as refused:
        read({"targets": [1], "watch": DISC})
    assert "the rows have no `t`" in refused.value.fields["error"]


def test_an_empty_batch_is_counted_and_the_reply_says_what_was_assumed_or_ignored(fleet):
    craft = Caller(fleet.running)
    before, feed = craft.status(), craft.feed()
    bodies = [rows(0, watch=DISC | {"t": T}), {"watch": DISC | {"t": T + 1}}]
    bodies += [rows(watch=DISC), rows(sigma_v=[1], type="tug")]
    replies = [craft.put(feed, number, body)[1] for number, body in enumerate(bodies, 1)]
    remarks = [(reply["state"], reply.get("watch"), reply.get("ignored")) for reply in replies]
    assert remarks == [("saved", None, None)] * 3 + [("saved", "assumed", ["sigma_v", "type"])]
    after = Caller(fleet.running, 3).status(f"{before['token']},{replies[-1]['token']}")
    assert [after[name] - before[name] for name in ("batches", "measurements")] == [4, 6]


def test_the_client_sends_a_watch_with_any_number_of_rows(fleet):
    running = fleet.running
    with wakemap.Sensor(running.craft[1].api, running.sensor_key) as sensor:
        idle = sensor.send(watch=DISC | {"t": np.datetime64("2023-11-14T22:13:20")})
        assert (idle.measurements, idle.batches) == (0, 1)
        busy = sensor.send(rows(450, colour=["red"] * 450), DISC)
        assert (busy.measurements, busy.batches, busy.ignored) == (450, 3, ("colour",))
        with pytest.raises(NotSaved, match=r"the watch is invalid: .*needs one of"):
            sensor.send(watch={"t": T, "seconds": 1})
        with pytest.raises(wakemap.WakemapError, match="rows are columns, not a list"):
            sensor.send([{"t": T, "x": 0, "y": 0, "vx": 1, "vy": 0}])


def test_every_batch_of_a_long_scan_repeats_one_watch():
    table = Table.of(rows(401, t=T + np.arange(401) / 400, watch=DISC))
    assert [table.batch(some)["watch"] for some in table.rows_by_batch()] == [
        DISC | {"t": T + 1}
    ] * 3


def test_a_waiting_batch_grows_older_with_its_watch():
    aged = older(rows(age_s=[0, 1, 2], watch=DISC | {"age_s": 0.5}), 10)
    assert (aged["age_s"], aged["watch"]["age_s"]) == ([10, 11, 12], 10.5)


def test_a_lone_surrogate_in_place_of_a_number_is_invalid():
    with pytest.raises(Refusal):
        read(rows(1, vx=["\ud800"], track=["\ud800"]) | {"\ud800": 1})


def test_a_list_of_the_sensors_own_is_no_row():
    quiet = {"watch": DISC | {"t": T}, "tags": ["mast"]}
    assert len(read(quiet | rows(0))) == 0
    with pytest.raises(Refusal, match="no `t`"):
        read(quiet)
