import itertools

import numpy as np
import pytest
from cell_traffic import FIRST, Stream, posterior, sail
from hypothesis import given, settings
from hypothesis import strategies as st

from wakemap import model
from wakemap.model import _codec
from wakemap.model.publish import body as bodies
from wakemap.model.publish import rounding
from wakemap.model.publish.body import Component, Sector

SECTOR = (0, 0, 2300, 2300)
FUZZ = settings(max_examples=400, deadline=None, derandomize=True)


def history():
    """A stream in which components are born, tagged, merged and removed."""
    stream, result = Stream(), [b""]
    for step, rows in enumerate(sail(0, 30, 120, SECTOR)):
        if step == 10:
            stream.statistics.components[FIRST].tag = b"first"
        if step == 20:
            stream.statistics.merge(FIRST, 1)
        if step == 30:
            stream.statistics.remove(0)
        result.append(
            stream.fold(rows, rows[:, 5].astype(int) % 3 * (1 + (step > 40)) + step // 50)
        )
    return result


HISTORY = history()
_INT16 = st.integers(-8191, 8191) | st.integers(-9, 9)
_TIME = st.integers(-_codec.MAX_TIME_S, _codec.MAX_TIME_S)


@st.composite
def any_body(draw):
    part = st.builds(
        Component,
        st.integers(0, 2**42),
        _TIME,
        _TIME,
        st.integers(0, 2**31 - 1),
        st.binary(max_size=64),
    )
    parts = draw(st.dictionaries(st.integers(0, 2**15 - 1) | st.integers(0, 5), part, min_size=1))
    rows = {}
    for _ in range(draw(st.integers(0, 6))):
        level = draw(st.integers(0, 15))
        place = st.integers(0, 2 ** (15 - level) - 1)
        address = (draw(st.sampled_from(sorted(parts))), level, draw(place), draw(place))
        values = draw(st.lists(_INT16, min_size=16, max_size=16))
        rows[address] = [*address[::-1], draw(st.integers(0, 255)), *values, 0]
    table = np.array([rows[key] for key in sorted(rows)], np.int16).reshape(-1, rounding.COLUMNS)
    return bodies.write(b"", Sector(0, 0, 100, 100, draw(_TIME)), parts, table)


def check_usable(body):
    """A body can be passed on, and gives finite, valid answers wherever it has cells."""
    assert model.patch(b"", model.diff(b"", body)) == body
    summary = bodies.read(body)
    assert model.measurements(body) == sum(summary.components["count"].tolist())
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


@settings(FUZZ, max_examples=150)
@given(any_body(), any_body())
def test_extreme_bodies_survive_the_codec_and_the_map(old, new):
    assert model.patch(old, model.diff(old, new)) == new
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
    delta = bytearray(model.diff(old, HISTORY[step]))
    delta[-data.draw(st.integers(1, len(delta)))] ^= data.draw(st.integers(1, 255))
    try:
        new = model.patch(old, bytes(delta))
    except ValueError:
        return
    check_usable(new)


@pytest.mark.parametrize(
    "spoil",
    [lambda d: d[: len(d) // 2], lambda d: d + b"more", lambda d: b"\xff" + d, lambda d: d * 9000],
    ids=["cut short", "trailing bytes", "another format", "oversized"],
)
def test_a_spoilt_summary_is_refused(spoil):
    with pytest.raises(ValueError, match="summary"):
        model.patch(b"", spoil(model.diff(b"", HISTORY[-1])))


def test_a_body_that_is_cut_short_is_refused():
    with pytest.raises(ValueError, match="length"):
        model.diff(b"", HISTORY[-1][:-2])


def test_too_many_components_cannot_be_written():
    parts = {key: Component(1) for key in range(_codec.MAX_COMPONENTS + 1)}
    with pytest.raises(ValueError, match="at most"):
        bodies.write(b"", Sector(0, 0, 1, 1, 0), parts, np.empty((0, rounding.COLUMNS), np.int16))


def test_the_sector_holds_every_row():
    rows = np.array([[7.5, -90_000, 10, 1, 1, 0], [3, 128, 130_000, 1, 1, 1]])
    sector = model.sector(Stream().fold(rows))
    assert model.sector(b"") is None
    assert sector == (-90_112, 0, 256, 130_048, 7)


def test_a_warm_stream_sends_a_few_bytes_a_batch():
    stream = Stream()
    batches = sail(1, 48, 600, SECTOR, step_s=1)
    versions = [stream.fold(rows, FIRST + np.arange(48) % 12, 1) for rows in batches]
    sizes = [len(model.diff(*pair)) for pair in itertools.pairwise(versions[300:])]
    assert np.mean(sizes) < 5
