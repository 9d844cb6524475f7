"""Prometheus metrics. Only an event names a peer, so they do not grow with the fleet."""

import asyncio
import math
import time
from collections.abc import Iterator
from functools import partial
from importlib.metadata import version
from typing import get_args

from aiohttp import web
from prometheus_client import (
    CONTENT_TYPE_LATEST,
    CollectorRegistry,
    Counter,
    Histogram,
    Info,
    Metric,
    ProcessCollector,
    generate_latest,
)
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily
from prometheus_client.registry import Collector

from wakemap import model
from wakemap.area import Area
from wakemap.node.api.events import EventCalls
from wakemap.node.driver import Driver
from wakemap.node.health import Monitor
from wakemap.node.reading import sensing
from wakemap.node.reading.answers import Describer
from wakemap.node.reading.snapshots import Snapshot
from wakemap.node.reading.views import Views
from wakemap.node.reading.water import Listeners
from wakemap.node.shapes import SensorState
from wakemap.node.writing.learners import Learners
from wakemap.replication import Reading

_RELEASE = version("wakemap")  # Now, since an upgrade changes the files before the restart.
_DENIED_S = 60.0
_BUCKETS_S = (0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2.5)


def _traffic(area: Area, snapshot: Snapshot, fused: model.FleetMap) -> Metric:
    """A dormant pattern reads 0, so that an hour's mean takes in the time that it was empty."""
    meaning = "Vessels to expect under way on it now"
    gauge = GaugeMetricFamily("wakemap_pattern_vessels", meaning, labels=["pattern", "name"])
    ever, now = fused.during("all"), {p.id: p.vessels for p in fused.during("present").patterns}
    describer = Describer(area, snapshot.roster, ever)
    for pattern in ever.patterns:
        gauge.add_metric([pattern.id, describer.name(pattern) or ""], now.get(pattern.id, 0.0))
    return gauge


def _rows(reading: Reading) -> int:
    return sum(model.measurements(head.body) for head in reading.mapped) + reading.unmapped_rows


class Metrics(Collector):
    def __init__(
        self,
        driver: Driver,
        monitor: Monitor,
        views: Views,
        water: Listeners,
        learners: Learners,
        sensors: sensing.Sensing,
        events: EventCalls,
        area: Area | None,
    ) -> None:
        """With an `area`, it describes patterns too."""
        self._driver, self._monitor, self._area = driver, monitor, area
        self._patterns: list[Metric] = []
        self._next: asyncio.Task[bytes] | None = None
        """The rendering that has yet to begin. All who have asked by then share it."""
        self._learners, self._sensors, self._events = learners, sensors, events
        self._views = views
        self._water = water
        self._registry = registry = CollectorRegistry()
        ProcessCollector(registry=registry)
        self._calls = Counter("wakemap_calls", "HTTP calls", ["route", "status"], registry=registry)
        self._call_s = Histogram(
            "wakemap_call_seconds",
            "Time to reply",
            ["route"],
            buckets=_BUCKETS_S,
            registry=registry,
        )
        Info("wakemap_release", "The release", registry=registry).info({"version": _RELEASE})
        self._rows, self._rows_at = self._own_rows(), time.monotonic()
        self._denied_at = -math.inf
        """When a feed's key was last refused."""
        registry.register(self)

    def _own_rows(self) -> int:
        craft = self._driver.craft
        return _rows(reading) if (reading := craft.readings.get(craft.me)) else 0

    def observe(self, route: str, status: int, seconds: float) -> None:
        if status == 200 and route.endswith("/batches/{number}"):
            before, self._rows = self._rows, self._own_rows()
            if self._rows > before:
                self._rows_at = time.monotonic()
        if status == 401 and route in ("/v1/area", "/v1/water"):
            self._denied_at = time.monotonic()
        self._calls.labels(route, status).inc()
        self._call_s.labels(route).observe(seconds)

    async def serve(self, request: web.Request) -> web.Response:
        """Metrics for Prometheus."""
        area = self._area if self._driver.craft.ready else None
        self._patterns = [await self._views.with_map(partial(_traffic, area))] if area else []
        self._next = self._next or asyncio.create_task(self._render())
        body = await asyncio.shield(self._next)
        return web.Response(body=body, headers={"Content-Type": CONTENT_TYPE_LATEST})

    async def _render(self) -> bytes:
        self._next = None
        return generate_latest(self._registry)

    def collect(self) -> Iterator[Metric]:
        driver, craft = self._driver, self._driver.craft
        radio = CounterMetricFamily(
            "wakemap_radio_bytes", "IP bytes of the radio and the direct link", labels=["direction"]
        )
        radio.add_metric(["sent"], sum(port.sent_bytes for port in driver.ports))
        radio.add_metric(["received"], sum(port.received_bytes for port in driver.ports))
        yield radio
        meaning = "IP bytes that it has broadcast, by what they are for"
        parts = CounterMetricFamily("wakemap_broadcast_bytes", meaning, labels=["part"])
        for part, size in sum((port.air_bytes for port in driver.ports), craft.air_bytes).items():
            parts.add_metric([part], size)
        yield parts
        meaning = "Since a feed whose rows wait had any settled"
        stalled = GaugeMetricFamily("wakemap_feed_stalled_seconds", meaning, labels=["awaits"])
        feeds = self._water.feeds
        # A caller without a key is not believed, so the figures of such a feed are not known.
        none = math.nan if time.monotonic() - self._denied_at < _DENIED_S else 0.0
        stalled.add_metric(["saving"], max((feed.stalled_s for feed in feeds), default=0) or none)
        yield stalled
        meaning = "1 for how its sensors fare, as `sensor` in /v1/fleet"
        states = GaugeMetricFamily("wakemap_sensor_state", meaning, labels=["state"])
        own = sensing.state(self._sensors.silences().get(craft.me, []))
        for state in get_args(SensorState):
            states.add_metric([state], state == own)
        yield states
        yield self._events.metric()
        yield from self._patterns
        rejected = sum(port.rejected for port in driver.ports)
        for name, meaning, count in (
            ("rejected_messages", "Malformed or unauthenticated messages", rejected),
            ("on_air_seconds", "Time that the radio has sent, at --radio-kbit", craft.on_air_s),
            ("disk_errors", "Writes that failed", driver.disk_errors),
            ("model_failures", "Calls that the model failed on", self._learners.failures),
            ("fuse_seconds", "Time spent fusing", self._views.fuse_s),
        ):
            yield CounterMetricFamily(f"wakemap_{name}", meaning, count)
        silent_s = time.monotonic() - max(self._rows_at, self._water.reported_at)
        neighbours, readings = craft.neighbours, [*craft.readings.values()]
        disk_lags = driver.disk_fails and driver.kept < craft.changes
        for name, meaning, value in (
            ("ready", "1 while the craft answers reads", craft.ready and not disk_lags),
            ("retired", "1 once the craft knows that it is retired", craft.retired),
            (
                "sensor_silent_seconds",
                "Since it heard a vessel, saved a row or started",
                silent_s,
            ),
            ("streams", "Heads in the replica: one a craft, as a rule", len(craft.summaries)),
            ("batches", "Batches counted, fleet-wide", sum(its.batches for its in readings)),
            ("measurements", "Rows counted", sum(map(_rows, readings))),
            ("unreachable_craft", "Craft not heard from lately", len(craft.silent())),
            ("neighbours", "Craft that this one pulls from, or hears by radio", len(neighbours)),
            ("link_loss_ratio", "Packets lost on its median link", self._monitor.loss),
            ("behind_seconds", "Since it held all that a neighbour did", self._monitor.behind_s),
            ("round_trip_seconds", "Typical round trip to a neighbour", craft.rtt_s),
            (
                "feed_backlog_rows",
                "Rows that feeds have yet to save; NaN for none while a key is refused",
                sum(f.backlog for f in feeds) or none,
            ),
            ("loop_lag_seconds", "How late the event loop runs", driver.clock.lag_s),
        ):
            yield GaugeMetricFamily(f"wakemap_{name}", meaning, value)
