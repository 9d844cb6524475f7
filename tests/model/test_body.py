import itertools

import numpy as np
import pytest
from cell_traffic import Stream
from exact_cells import FIRST, posterior, sail
from hypothesis import given, settings
from hypothesis import strategies as st

from wakemap import model
from wakemap.batch import ONLY_COUNTED, Batch
from wakemap.model.publish import body as bodies
from wakemap.model.publish import rounding

SECTOR = (0, 0, 2300, 2300)
FUZZ = settings(max_examples=400, deadline=None, derandomize=True)


def history():
    """Coarse and fine bodies of a stream whose components are born, tagged and merged."""
    stream, result = Stream(), [b""]
    for step, rows in enumerate(sail(0, 30, 120, SECTOR)):
        if step == 10:
            stream.statistics.components[FIRST].tag = b"first"
            stream.statistics.components[FIRST].adopted = 2**40 - 1
        if step == 20:
            stream.statistics.merge(FIRST, 1)
        if step == 30:
            stream.statistics.discard(1)
        stream.fold(rows, rows[:, 5].astype(int) % 3 * (1 + (step > 40)) + step // 50)
        result.append(stream.body if step % 7 == 6 else stream.coarse)
    return result


HISTORY = history()


def within(least, most):
    return st.integers(least, most) | st.integers(max(least, -9), min(most, 9))


@st.composite
def any_body(draw):
    ids = sorted(draw(st.sets(within(0, bodies.MAX_COMPONENTS - 1), min_size=1, max_size=4)))
    records = np.zeros(len(ids), bodies.COMPONENT)
    for record, key in zip(records, ids, strict=True):
        record["id"], record["count"] = key, draw(within(0, 2**42))
        for name, limits in bodies.FIELDS.items():
            record[name] = draw(within(*limits))
        tag = draw(st.binary(max_size=bodies.MAX_TAG_BYTES))
        record["tag"], record["tag_bytes"] = tag, len(tag)
    rows = {}
    for _ in range(draw(st.integers(0, 6))):
        level = draw(st.integers(0, 15))
        place = st.integers(0, 2 ** (15 - level) - 1)
        address = (draw(st.sampled_from(ids)), level, draw(place), draw(place))
        limits = zip(rounding.LEAST.tolist(), rounding.MOST.tolist(), strict=True)
        limits = [*limits, *[(-rounding.MOST_REMAINDER, rounding.MOST_REMAINDER)] * 3]
        rows[address] = [*address[::-1], *(draw(within(*pair)) for pair in limits)]
    table = np.array([rows[key] for key in sorted(rows)], np.int16).reshape(-1, rounding.COLUMNS)
    head = bodies.counted(
        b"", records["count"].sum(), draw(within(1, 2**40)), draw(within(0, 2**40))
    )
    extras = {name: draw(within(*limits)) for name, limits in bodies.EXTRAS.items()}
    return bodies.write(head, records, table, **extras)


def check_usable(body):
    """A body can be passed on, and gives finite, valid answers wherever it has cells."""
    assert model.patch(b"", model.diff(b"", body)) == body
    summary = bodies.read(body)
    assert model.measurements(body) >= sum(summary.components["count"].tolist())
    x, y = np.vstack([summary.cells.mean[:, :2], [0, 0]]).T
    fleet_map = model.Fuser().fuse({"stream": body})
    for found in (fleet_map.velocity(x, y), posterior([summary.cells], 100).velocity(x, y)):
        for column in (found.weight, found.mean, found.cov, found.mean_cov):
            assert np.isfinite(column).all()


def test_any_version_can_be_reached_from_any_other():
    for old, new in itertools.product(HISTORY[::3], repeat=2):
        assert model.patch(old, model.diff(old, new)) == new


def test_every_step_is_reproduced_with_exact_counts():
    for step, (old, new) in enumerate(itertools.pairwise(HISTORY[:30]), 1):
        assert model.patch(old, model.diff(old, new)) == new
        assert model.measurements(new) == 30 * step


@pytest.mark.long
@settings(FUZZ, max_examples=150)
@given(any_body(), any_body())
def test_extreme_bodies_survive_the_codec_and_the_map(old, new):
    assert model.patch(old, model.diff(old, new)) == new
    assert model.measurements(new) == sum(bodies.read(new).components["count"].tolist())
    check_usable(new)


@FUZZ
@given(st.sampled_from(HISTORY), st.binary(max_size=40))
def test_random_bytes_are_refused_or_harmless(old, delta):
    try:
        new = model.patch(old, delta)
    except ValueError:
        return
    check_usable(new)


@FUZZ
@given(st.integers(1, len(HISTORY) - 1), st.booleans(), st.data())
def test_damaged_differences_are_refused_or_harmless(step, whole, data):
    old = b"" if whole else HISTORY[step - 1]
    delta = bytearray(model.diff(old, HISTORY[step]) or 1)
    delta[-data.draw(st.integers(1, len(delta)))] ^= data.draw(st.integers(1, 255))
    try:
        new = model.patch(old, bytes(delta))
    except ValueError:
        return
    check_usable(new)


@pytest.mark.parametrize(
    "spoil",
    [lambda d: d + b"and more", lambda d: b"\xfe" + d, lambda d: d * 9000],
    ids=["trailing bytes", "another format", "oversized"],
)
def test_a_spoilt_summary_is_refused(spoil):
    with pytest.raises(ValueError, match="summary"):
        model.patch(b"", spoil(model.diff(b"", HISTORY[-1])))


def test_a_body_that_is_cut_short_is_refused():
    with pytest.raises(ValueError, match="length"):
        model.diff(b"", HISTORY[-1][:-2])


def test_too_many_components_cannot_be_sent():
    records = np.zeros(bodies.MAX_COMPONENTS + 1, bodies.COMPONENT)
    with pytest.raises(ValueError, match="at most"):
        model.diff(b"", bodies.write(HISTORY[1], records, bodies.rows(b"")))


def test_the_sector_holds_every_row():
    rows = np.array([[7.5, -90_000, 10, 1, 1, 0], [3, 128, 130_000, 1, 1, 1]])
    sector = model.sector(Stream().fold(rows))
    assert model.sector(b"") is None
    assert sector == (-90_112, 0, 256, 130_048, 7)


def test_a_stream_that_has_only_counted_has_no_sector():
    spare = Batch(*np.ones((5, 1)), np.array([ONLY_COUNTED]))
    assert model.sector(model.Learner().fold(spare)) is None
    assert model.sector(model.only_counted(b"", 5)) is None


def test_a_warm_stream_sends_a_few_bytes_a_batch():
    stream = Stream()
    batches = sail(1, 48, 600, SECTOR, step_s=1)
    sizes = []
    for rows in batches:
        old = stream.coarse
        stream.fold(rows, FIRST + np.arange(48) % 12, 1)
        sizes.append(len(model.diff(old, stream.coarse)))
    assert np.mean(sizes[300:]) < 4


def test_a_cell_wider_than_the_grid_of_knots_gives_answers():
    records = np.zeros(1, bodies.COMPONENT)
    records["id"], records["count"] = 2, 1
    table = np.zeros((3, rounding.COLUMNS), np.int16)
    table[:, rounding.COMPONENT] = 2
    table[1, [rounding.COLUMN, rounding.WEIGHT]] = 1, 133
    table[2, [rounding.LEVEL, rounding.ROOT.start + 2]] = 15, 796
    check_usable(bodies.write(bodies.counted(b"", 1, 1, 0), records, table))
