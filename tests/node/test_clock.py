"""The core's clock under a shortage of processor time."""

from types import SimpleNamespace

import pytest

from wakemap.area import Area
from wakemap.lab.dst.fleet import Fleet
from wakemap.node.health import Monitor
from wakemap.node.host import clock as clocks
from wakemap.node.reading import overview, sensing


@pytest.fixture
def tick(monkeypatch):
    """Runs ticks that come so many real seconds late. Returns the clock."""
    real = SimpleNamespace(s=100.0)
    monkeypatch.setattr(clocks, "time", SimpleNamespace(monotonic=lambda: real.s))
    clock = clocks.Clock()

    def run(late_s, ticks):
        for _ in range(ticks):
            due_at = clock.now() + 0.1
            real.s += 0.1 * clock.slowness + late_s
            before = clock.now()
            clock.on_tick(due_at)
            assert clock.now() == before >= due_at
        return clock

    return run


def test_it_keeps_real_time_through_small_delays_and_one_long_pause(tick):
    tick(0.005, 50)
    assert tick(60, 1).slowness == 1
    assert tick(0.005, 50).now() == pytest.approx(100 + 60 + 10.1 + 0.5)


def test_it_slows_with_lasting_delays_and_recovers_within_seconds(tick):
    assert tick(0.3, 30).slowness == pytest.approx(10, rel=0.01)
    assert tick(0.001, 12).slowness == 1


def test_an_age_is_in_real_seconds_through_a_shortage(tick):
    clock = tick(0.3, 30)
    at, real = clock.now(), clocks.time.monotonic()
    tick(0.3, 60)
    assert clock.now() - at < 10
    assert clock.age_s(at) == pytest.approx(clocks.time.monotonic() - real, abs=1)


def test_ages_that_operators_see_are_right_however_far_the_clock_has_fallen_behind():
    fleet = Fleet(4)  # Each craft's clock starts anywhere.
    fleet.settle()
    fleet.clock.run(10)
    face = fleet.hosts[0].craft.face
    area = Area(width_m=4000, height_m=4000)
    described = overview.describe(area, face, lambda _: 0.0, sensing.Sensing(face))
    assert all(0 <= member.news_age_s < 4 for member in described["craft"])
    assert 10 < described["sensors_silent_s"] < 20
    driver = SimpleNamespace(craft=face)
    assert 0 <= Monitor(driver, "https://a:1").behind_s < 1
