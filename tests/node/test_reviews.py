"""A craft's own review waits for its readers' next map, so that no read waits for a fuse."""

import asyncio
from itertools import pairwise

import pytest
from node.read_replica import AT_ONCE, A, B, Replica, on_a_loop, until
from scenes import Fleet, lane

from wakemap import model
from wakemap.node.reading.pacing import Timing
from wakemap.node.reading.reviews import Reviews
from wakemap.replication import Fold


@pytest.fixture(scope="module")
def fines():
    """So far apart that nearly every batch is due a review."""
    fleet, flows = Fleet(1), [lane((1, 8), (19, 9))]
    return [fleet.watch(flows, [40 * step]).bodies["craft-0"] for step in range(12)]


def fold(body, before, fine):
    return Fold(A, body, before, None, None, None), fine, model.publish(body, fine)


def step(reviews, body, before, fine, is_read):
    return reviews.publish(*fold(body, before, fine), is_read, may_hold=True)


def holding(fines, now):
    reviews = Reviews(Timing(), lambda: now[0])
    first = step(reviews, b"", b"", fines[0], True)
    counted = step(reviews, first, fines[0], fines[1], True)
    assert counted == model.publish(first, fines[1], 0)
    assert reviews.latest.body == model.publish(first, fines[1]) != counted
    return reviews, counted


@pytest.mark.parametrize("cause", ["its map is ready", "nobody reads", "batches are rare"])
def test_a_later_batch_carries_the_review_with_its_own_count(fines, cause):
    reviews, body = holding(fines, now := [0.0])
    shape, review = model.shape(body), reviews.latest
    body = step(reviews, body, fines[1], fines[2], True)
    assert model.shape(body) == shape
    review.is_fused, now[0] = cause == "its map is ready", 4 * (cause == "batches are rare")
    body = step(reviews, body, fines[2], fines[3], cause != "nobody reads")
    assert model.shape(body) == model.shape(review.body)
    assert model.measurements(body) == model.measurements(fines[3])


def test_a_review_whose_map_never_comes_is_held_for_ten_seconds(fines):
    reviews, body = holding(fines, now := [0.0])
    shape, held = model.shape(body), []
    for before, fine in pairwise(fines[1:7]):
        now[0] += 2
        body = step(reviews, body, before, fine, True)
        held.append(model.shape(body) == shape)
    assert held == [True] * 4 + [False]


def test_a_review_of_a_batch_that_was_not_saved_is_never_published(fines):
    reviews, _ = holding(fines, [0.0])
    reviews.latest.is_fused, first = True, model.publish(b"", fines[0])
    assert step(reviews, first, fines[0], fines[2], False) == model.publish(first, fines[2])


def test_a_craft_that_nobody_reads_holds_nothing(fines):
    reviews, body = Reviews(Timing(), lambda: 0.0), b""
    for before, fine in pairwise([b"", *fines]):
        plain, body = model.publish(body, fine), step(reviews, body, before, fine, False)
        assert body == plain


class Flight:
    def __init__(self, fines, **timing):
        self.replica = Replica(**AT_ONCE | {"many_craft": 0, "flowing_s": 600} | timing)
        self.n, self.body, self._fines = 0, b"", [b"", *fines]

    def fold(self, may_hold=True):
        folded = fold(self.body, *self._fines[self.n : self.n + 2])
        self.n, self.body = self.n + 1, self.replica.views.publish(*folded, may_hold)
        return folded[-1]

    def save(self):
        self.fold()
        self.end_save()

    def end_save(self):
        self.replica.publish({A: self.n}, body=self.body)

    async def begin(self):
        self.save()
        assert await self.replica.read() == await self.replica.read() == (1, 0)
        self.replica.fuser.is_stopped = True
        return self.replica


@on_a_loop
async def test_in_steady_flight_every_read_ends_while_the_fuser_stands_still(fines):
    """Reads that waited for their craft's reviews filled their callers' lines, and were dropped."""
    flight, shapes = Flight(fines), set()
    replica = await flight.begin()
    while flight.n < len(fines):
        replica.publish({B: flight.n}, b"%d" % flight.n)
        flight.save()
        await until(lambda: replica.fuser.fuses == flight.n)
        own, other = await asyncio.wait_for(replica.read(), 20)
        assert own == flight.n and other >= flight.n - 4
        shapes.add(model.shape(flight.body))
        await replica.end_fuse()
    replica.fuser.is_stopped = False
    replica.fuser.go_on()
    assert len(shapes) > 3


@on_a_loop
async def test_on_a_radio_nothing_is_held_and_the_map_is_fused_during_the_save(fines):
    flight, reviews = Flight(fines), 0
    replica = await flight.begin()
    while flight.n < len(fines):
        shape = model.shape(flight.body)
        assert flight.fold(may_hold=False) == flight.body
        if model.shape(flight.body) != shape:
            reviews += 1
            await replica.end_fuse()
        assert await asyncio.wait_for(replica.read(), 20) == (flight.n - 1, 0)
        flight.end_save()
        assert await asyncio.wait_for(replica.read(), 20) == (flight.n, 0)
    assert replica.fuser.fuses == 1 + reviews > 5


@on_a_loop
async def test_a_map_whose_review_no_batch_carries_is_fused_again_without_it(fines):
    flight = Flight(fines, flowing_s=0.5)
    replica = await flight.begin()
    replica.views.publish(
        *fold(flight.body, fines[0], fines[0]), True
    )  # However long that took, batches flow.
    flight.save()
    replica.publish({B: 1}, b"new")
    replica.fuser.is_stopped = False
    await until(lambda: len(replica.views.readings) == 2)
    assert await replica.read() == (2, 1)
