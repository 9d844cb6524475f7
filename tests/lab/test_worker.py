import asyncio
from types import SimpleNamespace

from wakemap.lab import worker


def test_a_timer_that_fires_early_moves_no_query_into_the_phase_before(monkeypatch):
    readings = iter([99.999, 99.9996, 99.9999, 100.0002])
    monkeypatch.setattr(worker, "time", SimpleNamespace(monotonic=lambda: next(readings)))
    assert asyncio.run(worker.sleep_until(100.0)) == 100.0
    assert next(readings, None) is None
