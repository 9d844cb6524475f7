"""What a coarse body may hold back, and what it may not."""

from functools import partial

import numpy as np
import pytest
from cell_traffic import Stream
from exact_cells import FIRST, Exact, bend, posterior, sail

from wakemap import model
from wakemap.model.fuse.census import Decoder
from wakemap.model.fuse.present import Present
from wakemap.model.publish import body as bodies

SECTOR = (0, 0, 2300, 2300)


@pytest.fixture
def warm():
    stream = Stream()
    for rows in sail(0, 24, 100, SECTOR, step_s=1):
        stream.fold(rows, FIRST + np.arange(24) % 3, 1)
    return stream


def test_the_total_is_exact_and_each_share_stays_near_while_rates_change():
    stream, rng = Stream(), np.random.default_rng(0)
    reviewed, shares = 0, None
    for step, rows in enumerate(sail(0, 60, 400, SECTOR, step_s=1)):
        seen = rng.random(60) < np.linspace(0.1, 1, 60)[:: 1 if step < 200 else -1]
        shape = model.shape(stream.coarse)
        # Equal vessel time for unequal rows, so the codec's guess at the shares is poor.
        stream.fold(rows[seen], FIRST + np.arange(60)[seen] // 12, 1)
        coarse, fine = (bodies.components(b)["count"] for b in (stream.coarse, stream.body))
        assert coarse.sum() <= fine.sum() == model.measurements(stream.coarse)
        assert coarse.sum() == fine.sum() or model.shape(stream.coarse) == shape
        if coarse.sum() == fine.sum():
            assert (np.abs(coarse - fine) <= 0.2 * fine + 25).all()
            reviewed, shares = step, coarse.tolist()
        assert step - reviewed <= 32 and coarse.tolist() == shares


def test_most_steps_at_a_steady_rate_take_no_bytes(warm):
    sizes = []
    for rows in list(sail(0, 24, 300, SECTOR, step_s=1))[100:]:
        old = warm.coarse
        warm.fold(rows, FIRST + np.arange(24) % 3, 1)
        sizes.append(len(model.diff(old, warm.coarse)))
    assert sizes.count(0) > 0.7 * len(sizes)


def test_the_count_of_three_uneven_batches_takes_about_a_byte(warm):
    fine, coarse, sizes = warm.body, warm.coarse, []
    for rows in np.random.default_rng(0).poisson(450, 200).tolist():
        total, step, last_t = bodies.position(fine)
        fine = bodies.counted(fine, total + rows, step + 3, last_t + 3)
        old, coarse = coarse, model.publish(coarse, fine, 0)
        sizes.append(len(change := model.diff(old, coarse, 3)))
        assert model.patch(old, change, 3) == coarse
    assert np.mean(sizes) < 1.3


@pytest.mark.parametrize("at", [(1000, 3900), (30_000, 30_000)])
def test_new_water_is_published_with_its_batch(warm, at):
    warm.fold(np.array([[100.0, *at, 6, 0, 99]]), FIRST, 1)
    assert np.hypot(*(bodies.read(warm.coarse).cells.mean[:, :2] - at).T).min() < 64


def test_a_short_review_sketches_every_piece_and_later_ones_bring_its_cells(warm):
    def moments(body):
        sums = Decoder().census({"stream": body}).sums[FIRST:]
        return sums[:, 1:5] / sums[:, :1]

    coarse = model.publish(b"", warm.body, 6)
    assert bodies.read(coarse).cells.component.tolist() == [FIRST, FIRST + 1, FIRST + 2]
    assert (np.abs(moments(coarse) - moments(warm.body)) <= (80, 80, 0.1, 0.1)).all()
    for rows in list(sail(0, 24, 400, SECTOR, step_s=1))[100:]:
        old, coarse = (
            coarse,
            model.publish(coarse, warm.fold(rows, FIRST + np.arange(24) % 3, 1), 6),
        )
        assert len({*map(bytes, bodies.rows(coarse))} - {*map(bytes, bodies.rows(old))}) <= 6
    cells = bodies.read(coarse).cells
    assert cells.size_m.max() == 1024
    assert len(cells) >= 0.9 * len(bodies.rows(warm.coarse))


def test_a_sketch_has_its_density_in_all_of_its_pieces_water():
    stream = Stream()
    stream.fold_all(sail(0, 200, 100, (1000, 1000, 3300, 3300), step_s=4), seconds=4)
    cells = bodies.read(model.publish(b"", stream.body, 2)).cells
    x, y = np.array([[1600.0, 1600, 2700, 2700], [1600, 2700, 1600, 2700]])
    density = posterior([cells], 100).velocity(x, y).density
    assert len(cells) == 1
    assert density.max() < 2 * density.min()


def test_a_wide_piece_has_a_sketch_in_each_square_with_all_its_vessel_time():
    stream = Stream()
    stream.fold_all(sail(0, 200, 20, (0, 0, 7000, 7000), step_s=4), seconds=4)
    fine, coarse = bodies.read(stream.body).cells, model.publish(b"", stream.body, 20)
    cells = bodies.read(coarse).cells
    assert len(fine) > 2 * len(cells) and (cells.size_m == 2048).sum() >= 12
    assert cells.seconds.sum() == pytest.approx(fine.seconds.sum(), rel=0.1)
    for rows in list(sail(0, 200, 300, (0, 0, 7000, 7000), step_s=4))[5:]:
        stream.fold_all([rows], seconds=4)
        coarse = model.publish(coarse, stream.body, 20)
    assert bodies.read(coarse).cells.size_m.max() == 1024


def test_names_are_published_with_their_batch(warm):
    warm.statistics.components[FIRST].tag, warm.statistics.components[FIRST].adopted = b"name", 7
    warm.fold(np.array([[100.0, 1000, 1000, 6, 0, 99]]), FIRST, 1)
    record = bodies.components(warm.coarse)[FIRST]
    assert (bodies.tag(record), record["adopted"]) == (b"name", 7)


def test_a_settled_stream_goes_on_with_small_steps_and_keeps_its_fine_values(warm):
    settled = warm.coarse = warm.body
    for rows in list(sail(0, 24, 103, SECTOR, step_s=1))[100:]:
        old = warm.coarse
        warm.fold(rows, FIRST + np.arange(24) % 3, 1)
        assert len(model.diff(old, warm.coarse)) < 20
    kept = {row.tobytes() for row in bodies.rows(settled)}
    assert np.mean([row.tobytes() in kept for row in bodies.rows(warm.coarse)]) > 0.9


@pytest.mark.long
def test_rounding_and_holding_back_cost_little_accuracy():
    xy = np.random.default_rng(0).uniform((1000, 1500), (7000, 5000), (500, 2))
    squares = np.zeros(3)
    for seed in range(24):
        stream, batches = Stream(), list(sail(seed, 300, 300, (0, 0, 8192, 6144), step_s=4))
        stream.fold_all(batches, seconds=4)
        fits = [posterior([Exact(np.vstack(batches), 4.0)], 300)]
        for body in (stream.body, stream.coarse):
            census = Decoder().census({"stream": body})
            present = Present(census, np.array([-1, -1, 0]))
            fits.append(posterior([bodies.read(body).cells], 300, trust=partial(present.trust, 0)))
        squares += [((fit.velocity(*xy.T).mean - bend(xy)) ** 2).sum() for fit in fits]
    assert np.sqrt(squares / squares[0]).max() < 1.1
