"""Radio bytes, processor time and memory of each craft, sampled while the traffic runs."""

import asyncio
import contextlib
import errno
import time
from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping

import aiohttp
import numpy as np
import psutil
from prometheus_client.parser import text_string_to_metric_families

from wakemap.area import Floats
from wakemap.client import session
from wakemap.fleet import Running, RunningCraft
from wakemap.lab.air import Air
from wakemap.lab.bench.itemised import Itemised
from wakemap.lab.network import PrivateNetwork

WORST_SPAN_S = 10
_SCRAPE_GAP_S = 5.0
_CONNECTING_AT_ONCE = 32
"""A thousand TLS handshakes at once all time out, and then are all tried again at once."""
_PARTS = "wakemap_broadcast_bytes_total"
_SCRAPED = _PARTS, "wakemap_radio_bytes", "process_cpu_seconds", "process_resident_memory"


class Series:
    """Timed samples of one quantity, for each of several names."""

    def __init__(self) -> None:
        self._samples: defaultdict[str, list[tuple[float, float]]] = defaultdict(list)

    def __bool__(self) -> bool:
        return bool(self._samples)

    def add(self, name: str, at_s: float, value: float) -> None:
        self._samples[name].append((at_s, value))

    def peak(self, from_s: float, until_s: float) -> float:
        """The greatest value that any name had in the span."""
        peaks = []
        for samples in self._samples.values():
            at_s, values = np.array(samples).T
            times_s = [from_s, *at_s[(from_s < at_s) & (at_s < until_s)], until_s]
            peaks.append(np.interp(times_s, at_s, values).max())
        return float(max(peaks, default=np.nan))

    def rates(self, from_s: float, until_s: float) -> Floats:
        """Of counters: each name's mean rate."""
        return np.diff(self._totals([from_s, until_s]))[:, 0] / (until_s - from_s)

    def worst_rate(self, from_s: float, until_s: float) -> float:
        """Of counters: the highest rate that any name kept up for `WORST_SPAN_S`."""
        span_s = min(WORST_SPAN_S, until_s - from_s)
        starts_s = from_s + np.arange(round(until_s - from_s - span_s) + 1)
        return float((self._totals(starts_s + span_s) - self._totals(starts_s)).max() / span_s)

    def _totals(self, times_s: Iterable[float]) -> Floats:
        """(names, times). A counter that fell was restarted from zero."""
        rows = []
        for samples in self._samples.values() or [[(0, np.nan)]]:
            at_s, values = np.array(samples).T
            steps = np.diff(values, prepend=0)
            totals = np.cumsum(np.where(steps < 0, values, steps))
            rows.append(np.interp(list(times_s), at_s, totals))
        return np.array(rows)


class Readings:
    """What one source says of the craft."""

    def __init__(self) -> None:
        self.sent_bytes, self.received_bytes = Series(), Series()
        self.cpu_s, self.resident_bytes = Series(), Series()
        self.on_air_s = Series()


class Meters:
    """`kernel` has what this machine can see of the craft; `reported` is their own `/metrics`."""

    def __init__(
        self,
        running: Running,
        network: PrivateNetwork | Air | None,
        pids: Callable[[], Mapping[str, int]],
    ) -> None:
        self.kernel, self.reported, self.harness = Readings(), Readings(), Readings()
        self.itemised, self.failed_scrapes = Itemised(), 0
        self._running, self._network, self._pids = running, network, pids
        craft = set(pids().values())
        own = [psutil.Process(), *psutil.Process().children(recursive=True)]
        self._harness_pids = {str(p.pid): p.pid for p in own if p.pid not in craft}

    def count_from(self, at_s: float) -> None:
        """For craft that have just started, so that their first bytes count too."""
        for craft in self._running.craft if self._network else ():
            self.kernel.sent_bytes.add(craft.name, at_s, 0)
            self.kernel.received_bytes.add(craft.name, at_s, 0)
            self.itemised.on_sent(host(craft), at_s, {})

    async def read_kernel(self, until_s: float) -> None:
        """Once a second."""
        while True:
            last = (began_s := time.monotonic()) >= until_s
            await asyncio.to_thread(self._read_kernel)
            if last:
                return
            await asyncio.sleep(min(began_s + 1, until_s) - time.monotonic())

    async def scrape(self, until_s: float) -> None:
        """Every five seconds, the craft spread evenly over them."""

        async def scrape_one(craft: RunningCraft, phase: float) -> None:
            async with connecting:
                await self._scrape(http, craft)
            for due_s in [*np.arange(began_s + phase * _SCRAPE_GAP_S, until_s, _SCRAPE_GAP_S)]:
                if due_s > time.monotonic():
                    await asyncio.sleep(due_s - time.monotonic())
                    await self._scrape(http, craft)
            await asyncio.sleep(until_s + phase / 2 - time.monotonic())
            await self._scrape(http, craft)

        began_s, craft = time.monotonic(), self._running.craft
        connecting = asyncio.Semaphore(_CONNECTING_AT_ONCE)
        async with session(self._running.ca) as http:
            await asyncio.gather(*(scrape_one(c, i / len(craft)) for i, c in enumerate(craft)))

    def memory_now(self) -> tuple[float, float]:
        """The largest resident set, and the sum with shared pages counted once (PSS), in bytes."""
        sizes = []
        for pid in self._pids().values():
            with contextlib.suppress(psutil.Error):
                memory = psutil.Process(pid).memory_full_info()
                sizes.append((memory.rss, getattr(memory, "pss", np.nan)))
        resident, proportional = np.array(sizes or [(np.nan, np.nan)]).T
        return float(resident.max()), float(proportional.sum())

    def _read_kernel(self) -> None:
        if self._network:
            now_s, (sent, received) = time.monotonic(), self._network.counters()
            for craft in self._running.craft:
                self.kernel.sent_bytes.add(craft.name, now_s, sent.get(host(craft), 0))
                self.kernel.received_bytes.add(craft.name, now_s, received.get(host(craft), 0))
        if isinstance(self._network, Air):
            self.itemised.on_reach(time.monotonic(), self._network.reach())
            for name, seconds in self._network.on_air_s().items():
                self.kernel.on_air_s.add(name, time.monotonic(), seconds)
        for readings, pids in ((self.kernel, self._pids()), (self.harness, self._harness_pids)):
            for name, pid in pids.items():
                with contextlib.suppress(psutil.Error), (process := psutil.Process(pid)).oneshot():
                    times, now_s = process.cpu_times(), time.monotonic()
                    readings.cpu_s.add(name, now_s, times.user + times.system)
                    readings.resident_bytes.add(name, now_s, process.memory_info().rss)

    async def _scrape(self, http: aiohttp.ClientSession, craft: RunningCraft) -> None:
        """A craft that does not answer leaves a gap, which its next answer fills."""
        try:
            async with http.get(
                f"{craft.api}/metrics",
                headers={"Authorization": f"Bearer {self._running.operator_key}"},
                timeout=aiohttp.ClientTimeout(total=_SCRAPE_GAP_S),
                raise_for_status=True,
            ) as response:
                now_s, text = time.monotonic(), await response.text()
        except (aiohttp.ClientError, TimeoutError) as error:
            self.failed_scrapes += 1
            if getattr(error, "errno", None) == errno.ECONNREFUSED:
                self.itemised.on_sent(host(craft), time.monotonic(), {})
            return
        series = {
            ("wakemap_radio_bytes_total", "sent"): self.reported.sent_bytes,
            ("wakemap_radio_bytes_total", "received"): self.reported.received_bytes,
            ("process_cpu_seconds_total", None): self.reported.cpu_s,
            ("process_resident_memory_bytes", None): self.reported.resident_bytes,
        }
        wanted = "\n".join(line for line in text.splitlines() if line.startswith(_SCRAPED))
        samples = [s for family in text_string_to_metric_families(wanted) for s in family.samples]
        for sample in samples:
            if (key := (sample.name, sample.labels.get("direction"))) in series:
                series[key].add(craft.name, now_s, sample.value)
        if parts := {s.labels["part"]: s.value for s in samples if s.name == _PARTS}:
            self.itemised.on_sent(host(craft), now_s, parts)


def host(craft: RunningCraft) -> str:
    return craft.peer.rpartition(":")[0]
