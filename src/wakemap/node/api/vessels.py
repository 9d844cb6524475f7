"""A live feed's call: how it fares, and which of its AIS rows to send (see `sharing`)."""

import asyncio
import math
import time
from collections.abc import Mapping
from typing import Annotated, Literal

from aiohttp import web
from msgspec import Meta, Struct, structs

from wakemap.node.api.http import Refusal, read_body, reply
from wakemap.node.api.sharing import FEED_GONE_S, MARK_BYTES, Sharing, Verdict
from wakemap.node.driver import Driver
from wakemap.node.storage.marks import Marks

_IDLE_TICK_S = 3.0  # It only looks whether it has become a witness, one of three.
_DEAF_S = 60.0  # Until then, a receiver that has yet to give a line is neither live nor silent.
_MOST_FEEDS = 1000
_Seconds = Annotated[float, Meta(ge=0, le=1e10)]
_Mark = Annotated[int, Meta(ge=0, lt=1 << 8 * MARK_BYTES)]
_Rows = Annotated[list[tuple[_Mark, _Seconds]], Meta(max_length=10_000)]


class Heard(Struct):
    """A row is a hash of its report, and its age in seconds. `held` wait for a verdict, and `sent`
    went into batches since the last call. `silent_s` is since the receiver gave any line, or
    else since the start. For `stalled_s`, rows have waited and none was settled."""

    listener: Annotated[str, Meta(max_length=300, description="The same after a restart.")]
    backlog: Annotated[int, Meta(ge=0, lt=1 << 48, description="Rows that wait to be saved.")]
    held: _Rows
    sent: _Rows = []
    silent_s: _Seconds = 0.0
    has_heard: bool = True
    stalled_s: _Seconds = 0.0
    awaits: Literal["saving", "verdicts"] = "saving"


class Verdicts(Struct):
    """One for each row of `held`. `leave` means that it is counted already.

    `late_s`, by a row's index, is to be added to its age from now on."""

    verdicts: list[Verdict]
    late_s: list[tuple[int, float]] = []


class Vessels:
    def __init__(self, driver: Driver, records: Mapping[str, bytes]) -> None:
        self._driver, marks = driver, Marks(records, driver.write)
        found = marks.newest()
        fed = marks.fed or [driver.craft.me] * bool(found)  # 0.5.0 did not say whose they were.
        kept = found, marks.keep, fed, marks.keep_fed, marks.recall, marks.hold, marks.keep_hold
        self._sharing = Sharing(driver.craft, *kept)
        self._feeds: dict[str, tuple[float, Heard]] = {}
        """When each last called, and how it fared."""
        self._heard_s: float | None = None
        self.reported_at = -math.inf
        """When a feed last heard a vessel's report, whoever counts it."""

    @property
    def receiver_silent_s(self) -> float | None:
        """Since any feed's receiver gave a line. None until one has, or is overdue."""
        return None if self._heard_s is None else max(time.monotonic() - self._heard_s, 0)

    @property
    def backlog_rows(self) -> int:
        return sum(feed.backlog for _, feed in self._feeds.values())

    @property
    def stalled_s(self) -> dict[str, float]:
        """How long a feed's rows have waited with none settled, by what they wait for."""
        stalled = {"saving": 0.0, "verdicts": 0.0}
        for _, feed in self._feeds.values():
            stalled[feed.awaits] = max(stalled[feed.awaits], feed.stalled_s)
        return stalled

    async def judge(self, request: web.Request) -> web.Response:
        """Ask, once a second, which AIS reports to send, and which to leave to another craft."""
        asked, now = await read_body(request, Heard), time.monotonic()
        known = asked.listener in self._feeds
        if self._sharing.overloaded or (len(self._feeds) >= _MOST_FEEDS and not known):
            raise Refusal(429, "this craft has too many feeds or reports to name; retry later")
        self._feeds[asked.listener] = now, structs.replace(asked, held=[], sent=[])
        if asked.has_heard or asked.silent_s >= _DEAF_S:
            self._heard_s = max(self._heard_s or -math.inf, now - asked.silent_s)
        self.reported_at = max([self.reported_at, *(now - age_s for _, age_s in asked.held)])
        self._sharing.backlog_rows = max(feed.backlog for _, feed in self._feeds.values())
        with self._driver as core:
            self._sharing.tick()
            late_s, held = self._sharing.lateness(asked.held), list(asked.held)
            for place, by_s in late_s.items():
                held[place] = held[place][0], max(held[place][1] + by_s, 0)
            verdicts = self._sharing.judge(asked.listener, held, asked.sent)
            core.show_notices(self._sharing.notices)
        if self._sharing.unable:
            raise Refusal(503, self._sharing.unable)
        return reply(request, Verdicts(verdicts, list(late_s.items())))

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
            core.beat(self._sharing.beat_s)
