"""A live feed's call: how it fares, and which of its AIS rows to send (see `sharing`)."""

import asyncio
import math
import time
from collections.abc import Mapping
from typing import Annotated

from aiohttp import web
from msgspec import Meta, Struct

from wakemap.node.api.http import read_body, reply
from wakemap.node.api.sharing import FEED_GONE_S, MARK_BYTES, Sharing, Verdict
from wakemap.node.driver import Driver
from wakemap.node.storage.marks import Marks

_IDLE_TICK_S = 3.0  # It only looks whether it has become a witness, one of three.
_Seconds = Annotated[float, Meta(ge=0, le=1e10)]
_Mark = Annotated[int, Meta(ge=0, lt=1 << 8 * MARK_BYTES)]
_Rows = Annotated[list[tuple[_Mark, _Seconds]], Meta(max_length=10_000)]


class Heard(Struct):
    """A row is a hash of its report, and its age in seconds. `held` wait for a verdict, and `sent`
    went into batches since the last call. `silent_s` is since the receiver gave any line."""

    listener: Annotated[str, Meta(max_length=300, description="The same after a restart.")]
    backlog: Annotated[int, Meta(ge=0, lt=1 << 48, description="Rows that wait to be saved.")]
    held: _Rows
    sent: _Rows = []
    silent_s: _Seconds = 0.0


class Verdicts(Struct):
    """One for each row of `held`. `leave` means that it is counted already."""

    verdicts: list[Verdict]


class Vessels:
    def __init__(self, driver: Driver, records: Mapping[str, bytes]) -> None:
        self._driver, marks = driver, Marks(records, driver.write)
        self._sharing = Sharing(driver.craft, marks.take_found(), marks.keep)
        self._feeds: dict[str, tuple[float, int]] = {}
        """When each last called, and its backlog."""
        self._heard_s: float | None = None
        self.reported_at = -math.inf
        """When a feed last heard a vessel's report, whoever counts it."""

    @property
    def receiver_silent_s(self) -> float | None:
        """Since any feed's receiver gave a line. None if no feed has called."""
        return None if self._heard_s is None else max(time.monotonic() - self._heard_s, 0)

    @property
    def backlog_rows(self) -> int:
        return sum(backlog for _, backlog in self._feeds.values())

    async def judge(self, request: web.Request) -> web.Response:
        """Ask, once a second, which AIS reports to send, and which to leave to another craft."""
        asked, now = await read_body(request, Heard), time.monotonic()
        self._feeds[asked.listener] = now, asked.backlog
        self._heard_s = max(self._heard_s or -math.inf, now - asked.silent_s)
        self.reported_at = max([self.reported_at, *(now - age_s for _, age_s in asked.held)])
        with self._driver as core:
            verdicts = self._sharing.judge(asked.listener, asked.held, asked.sent)
            core.show_notices(self._sharing.notices)
        return reply(request, Verdicts(verdicts))

    async def start(self, _: web.Application) -> None:
        self._tick()

    def _tick(self) -> None:
        in_s = _IDLE_TICK_S if self._sharing.idle else 0.5
        asyncio.get_running_loop().call_later(in_s, self._tick)
        since_s = time.monotonic() - FEED_GONE_S
        self._feeds = {name: feed for name, feed in self._feeds.items() if feed[0] > since_s}
        with self._driver as core:
            self._sharing.tick()
            core.show_notices(self._sharing.notices)
