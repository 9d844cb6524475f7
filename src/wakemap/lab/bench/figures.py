"""The figures of a benchmark. In JSON, `null` is a miss, or something that was not measured."""

import math
from collections.abc import Iterable
from typing import Self

import numpy as np
from msgspec import Struct

from wakemap.lab.accuracy.scoring import Score
from wakemap.lab.bench.itemised import Share
from wakemap.lab.bench.meters import Readings, Series
from wakemap.lab.bench.plan import Plan
from wakemap.lab.oracle import Verdict

MB = 1e6
_KBIT = 8 / 1000


class Latency(Struct):
    """A miss counts as an infinite time, so 1% of misses make `p99_ms` infinite."""

    count: int
    misses: int
    p50_ms: float
    p90_ms: float
    p99_ms: float
    max_ms: float

    @classmethod
    def of(cls, seconds: Iterable[float]) -> Self:
        ms = np.sort(np.fromiter(seconds, float)) * 1000
        ranks = (math.ceil(share * len(ms)) - 1 for share in (0.5, 0.9, 0.99, 1))
        times = (float(ms[rank]) if len(ms) else math.nan for rank in ranks)
        return cls(len(ms), int(np.isinf(ms).sum()), *times)


class Direction(Struct):
    busiest_kbit_s: float
    """The highest mean of any craft."""
    worst_10_s_kbit_s: float
    median_kbit_s: float

    @classmethod
    def of(cls, counters: Series, from_s: float, until_s: float) -> Self:
        rates, worst = counters.rates(from_s, until_s), counters.worst_rate(from_s, until_s)
        return cls(float(rates.max()) * _KBIT, worst * _KBIT, float(np.median(rates)) * _KBIT)


class Radio(Struct):
    source: str
    """`kernel`, `metrics`, or `air`, where `received` is all that is sent in a craft's range."""
    sent: Direction
    received: Direction
    duty: float | None = None
    """The share of the time for which the busiest craft was on the air, on a shared channel."""

    @classmethod
    def of(cls, source: str, readings: Readings, from_s: float, until_s: float) -> Self:
        sent, received = readings.sent_bytes, readings.received_bytes
        out, back = (Direction.of(series, from_s, until_s) for series in (sent, received))
        duty = float(readings.on_air_s.rates(from_s, until_s).max()) if readings.on_air_s else None
        return cls(source, out, back, duty)

    @property
    def busiest_kbit_s(self) -> float:
        return max(self.sent.busiest_kbit_s, self.received.busiest_kbit_s)


class Usage(Struct):
    source: str
    cores: float
    """Of all craft together, and of a rival's brokers."""
    mean_cores: float
    busiest_cores: float
    largest_resident_mb: float

    @classmethod
    def of(cls, source: str, readings: Readings, from_s: float, until_s: float) -> Self:
        cores = readings.cpu_s.rates(from_s, until_s)
        resident_mb = readings.resident_bytes.peak(from_s, until_s) / MB
        return cls(source, float(cores.sum()), float(cores.mean()), float(cores.max()), resident_mb)


class Phase(Struct, kw_only=True):
    """A batch or a query belongs to the phase in which it was due."""

    from_s: float
    until_s: float
    measurements_per_s: float
    """Saved ones."""
    refused: int
    """Batches that were refused at least once, by a craft or by their sensor's full queue."""
    out_of_touch: int = 0
    """Batches that no other figure has, since their craft was off or alone within 30 s of them."""
    radio: Radio
    radio_cross_check: Radio | None
    parts: dict[str, Share] = {}
    """What the bytes on the air are for."""
    freshness: Latency
    freshness_in_reach: Latency | None = None
    """Without the craft that others' landings left with under two in range. Those cannot save."""
    spread: dict[str, Latency] = {}
    """As `freshness`, until `50%` and until `90%` of the craft reflect a batch."""
    last_craft: dict[str, int] = {}
    """How often each craft was the last to reflect a batch."""
    read_freshness: Latency
    """Until every operator had an answer that reflects the batch. They ask every 0.2 s."""
    save: Latency
    """From when the harness submitted it, which waits for no earlier batch."""
    queries: dict[str, Latency]
    usage: Usage
    sensor_lateness: Latency
    """How late the harness submitted. Freshness includes it."""
    harness_cores: float


class Run(Struct, kw_only=True):
    phases: dict[str, Phase]
    batches: dict[str, int]
    """By their final state."""
    measurements: int
    last_refusal_s: float | None
    """When the last batch that was refused was due."""
    caught_up_s: float | None = None
    """From a partition's end until every craft has all from before it, while traffic goes on."""
    ended_s: float | None = None
    """From the plan's ending until all craft were identical, and stayed so."""
    ending_kbit_s: float | None = None
    """The busiest craft's worst ten seconds of the 30 after it."""
    returns: Latency | None = None
    """From each restart until the craft has saved a batch."""
    current: dict[str, Latency] = {}
    """From each `take-off`, and each `meeting`, until the craft has what the others had then."""
    first_saves: Latency | None = None
    """From the start of the traffic until each craft has saved a batch."""
    drained: Latency | None = None
    """From its end until each craft reflects all the sampled batches that must reach it."""
    asked: list[str] = []
    """The craft that operators ask. The last is asked for large answers."""
    sampled_craft: int
    watched_craft: int
    failed_scrapes: int
    """Requests for `/metrics` with no answer. Figures from that source may then be too low."""
    verdict: Verdict
    largest_resident_mb: float
    """At any time, up to the end of the check, for which every craft has built its map."""
    proportional_after_load_mb: float
    """All craft once the traffic has ended, with shared pages counted once."""
    proportional_mb: float
    """The same after the check. Craft that it asked over 20 s before have dropped their maps."""
    accuracy: Score | None = None
    """None for a rival, and for a fleet that held other traffic already."""


class Report(Struct, kw_only=True):
    format: int = 1
    plan: Plan
    machine: str
    wakemap: Run
    rivals: dict[str, Run] = {}
    radio_ratios: dict[str, float] = {}
    """Each rival's busiest craft over wakemap's, once warm."""

    @property
    def problems(self) -> list[str]:
        runs = {"wakemap": self.wakemap, **self.rivals}
        return [f"{name}: {text}" for name, run in runs.items() for text in run.verdict.problems]
