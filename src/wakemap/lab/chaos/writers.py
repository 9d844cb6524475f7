"""What is written: the world's traffic in batches of uneven size, and a sensor that stutters."""

import asyncio
import itertools
import time
from collections import deque
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from datetime import UTC, date, datetime
from functools import partial
from random import Random
from typing import Any

import aiohttp
import numpy as np

from wakemap.batch import MAX_ROWS, Batch
from wakemap.client import AsyncSensor, Receipt
from wakemap.client._http import Endpoint, encode, pauses_s
from wakemap.lab.chaos.record import WATCHED_S
from wakemap.lab.chaos.witness import Witness
from wakemap.lab.sums import RowSums
from wakemap.lab.worlds import World

_TAGS = itertools.count()
_REMEMBERED_CALLS = 100


@dataclass(frozen=True)
class UnevenWorld:
    """Drops up to a tenth of each batch, so that a lost one and a doubled one do not cancel."""

    world: World

    def traffic(self, sectors: Iterable[int], start_t: float) -> Iterator[list[tuple[Any, ...]]]:
        for second, scans in enumerate(self.world.traffic(sectors, start_t)):
            yield [(s, _trim(batch, Random(f"{s} {second}")), None) for s, batch, _ in scans]


def _trim(batch: Batch, random: Random) -> Batch:
    return batch[: len(batch) - random.randint(0, len(batch) // 10)]


def _noon(day: date) -> float:
    return datetime(day.year, day.month, day.day, 12, tzinfo=UTC).timestamp()


class ExtraSensor:
    """Sends batches of any size, of vessels at rest. It remembers its calls, to make them again."""

    def __init__(
        self, witness: Witness, http: aiohttp.ClientSession, craft: int, seed: int
    ) -> None:
        running = witness.running
        self.sums = RowSums()
        self._settled = itertools.count(1)
        self._witness = witness
        self.craft = craft
        self._rng = np.random.default_rng([seed, craft])
        self._endpoint = Endpoint(http, running.craft[craft].api, running.sensor_key)
        self._bodies: dict[str, bytes] = {}
        self._calls: deque[tuple[str, bytes, str]] = deque(maxlen=_REMEMBERED_CALLS)
        self.sensor = AsyncSensor(
            http,
            running.craft[craft].api,
            running.sensor_key,
            max_queue=8,
            on_attempt=witness.write,
            before_send=self._remember,
        )

    def send(self, valid: bool = True, day: date | None = None) -> asyncio.Future[Receipt]:
        """With a `day`, it is of a recording that watched the hour before noon."""
        area, tag = self._witness.running.area, f"extra {next(_TAGS)}"
        rows = int(self._rng.integers(1, MAX_ROWS + 1))
        x, y = self._rng.normal((area.width_m / 2, area.height_m / 2), 200, (rows, 2)).T
        columns: dict[str, Any] = {
            "t": np.full(rows, t := _noon(day) if day else time.time()),
            "x": x,
            "y": y,
            "vx": 0 * x,
            "vy": 0 * y,
        }
        if not valid:
            columns["vx"][-1] = np.nan
        batch = Batch(**columns)
        if day:
            water = {"x": area.width_m / 2, "y": area.height_m / 2, "range_m": 2000}
            columns["seconds"] = np.ones(rows)
            columns["watch"] = {"t": t, "seconds": WATCHED_S, "source": "recording"} | water
        self._witness.offer(tag, self.craft, rows, time.monotonic(), valid, str(day or ""))
        self._bodies[tag] = encode(columns) if valid else b""
        receipt = self.sensor.submit(columns, tag)
        receipt.add_done_callback(partial(self._settle, tag, batch))
        return receipt

    def _settle(self, tag: str, batch: Batch, receipt: asyncio.Future[Receipt]) -> None:
        del self._bodies[tag]
        state = "pending" if receipt.cancelled() else receipt.result().state
        if state == "saved":  # Without tracks, neither the stream nor the order matters.
            self.sums.add("", next(self._settled), batch)
        elif state in ("pending", "unknown") and np.isfinite(batch.vx).all():
            self.sums.doubt(batch)

    async def _remember(self, tag: str, feed: str, number: int) -> None:
        if body := self._bodies[tag]:
            self._calls.append((f"/v1/feeds/{feed}/batches/{number}", body, tag))

    async def repeat_at(self, craft: int) -> None:
        """Makes the newest call at another craft, until that says `saved`."""
        running, (path, body, tag) = self._witness.running, self._calls[-1]
        endpoint = Endpoint(self._endpoint.http, running.craft[craft].api, running.sensor_key)
        for pause_s in pauses_s():
            self._witness.write(
                attempt := await endpoint.call("PUT", path, 15, body, tag=tag), True
            )
            if attempt.status == 200:
                return
            await asyncio.sleep(pause_s)

    async def repeat_soon(self, after_s: float) -> None:
        """Makes the newest call again, as it may still be under way, or else an old one."""
        await asyncio.sleep(after_s)
        if self._calls:
            at = -1 if self._rng.random() < 0.5 else int(self._rng.integers(len(self._calls)))
            path, body, tag = self._calls[at]
            self._witness.write(await self._endpoint.call("PUT", path, 5, body, tag=tag), True)
