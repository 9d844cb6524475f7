"""Who counts a vessel that several craft hear on AIS.

A live feed asks its craft once a second what to do with the rows that it holds of each vessel.

1. A craft that has a feed lists on its card the vessels that it counts. Others leave those to it.
2. A vessel on no living craft's card is claimed after a wait that grows with the craft's rank, so
   the first craft takes all that it hears, and its map is that of one receiver.
3. A claim holds once it has had time to spread. Of two claims, the lower craft's stays.
4. A claim ends when its vessel, its feed or its craft falls silent. Who takes over counts the rows
   that it heard since then.

Nothing saved is ever taken back: a wrong verdict costs a few rows, counted twice or not at all.
"""

import asyncio
import math
import time
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from itertools import islice
from typing import Annotated, Any, Literal

from aiohttp import web
from msgspec import Meta, Struct

from wakemap.node.api.http import read_body, reply
from wakemap.node.driver import Driver
from wakemap.replication import Face

SPREAD_S = 2.5
"""For a card to reach every craft."""
QUIET_S = 45.0
"""A moving vessel reports at least every 30 s."""
FEED_GONE_S = 5.0
_FULL_CARD = 500
"""A craft that counts this many vessels ranks behind all that count fewer."""
_MAX_REMEMBERED = 20_000


class Heard(Struct):
    """`heard` has, for each MMSI of which the feed holds rows, the newest one's age in seconds."""

    listener: Annotated[str, Meta(max_length=300, description="The same after a restart.")]
    backlog: Annotated[int, Meta(ge=0, lt=1 << 48, description="Rows that wait to be saved.")]
    heard: Annotated[
        list[tuple[Annotated[int, Meta(ge=0, lt=1 << 30)], Annotated[float, Meta(ge=0, le=1e10)]]],
        Meta(max_length=10_000),
    ]
    silent_s: Annotated[float, Meta(ge=0, le=1e10, description="Since any line came.")] = 0.0


class Verdict(Struct):
    """Rows older than `counted_until_s_ago` were counted `by` that craft, whatever the verdict."""

    vessel: int
    verdict: Literal["send", "wait", "leave"]
    by: str | None = None
    counted_until_s_ago: float | None = None


class Verdicts(Struct):
    craft: str
    vessels: list[Verdict]


@dataclass(slots=True)
class _Claim:
    listener: str
    made_s: float
    heard_s: float


@dataclass(slots=True)
class _Watch:
    """One feed's interest in one vessel."""

    free_since_s: float = 0.0
    asked_s: float = -math.inf
    holder: int | None = None
    counted_by: int | None = None
    counted_until_s: float = -math.inf


def _newest(table: dict[Any, Any]) -> dict[Any, Any]:
    return dict(islice(table.items(), max(len(table) - _MAX_REMEMBERED, 0), None))


class Claims:
    """Without I/O. Call it as the craft itself is called, with its clock set."""

    def __init__(self, craft: Face, show: Callable[[frozenset[int] | None], None]) -> None:
        self._craft, self._show = craft, show
        self._feeds: dict[str, tuple[float, int]] = {}
        """When each last asked, and its backlog."""
        self._claims: dict[int, _Claim] = {}
        self._watches: dict[tuple[str, int], _Watch] = {}
        self._in_touch_since_s = math.inf
        self._heard_s: float | None = None

    @property
    def receiver_silent_s(self) -> float | None:
        """Since any feed's receiver gave a line. None if no feed has called."""
        return None if self._heard_s is None else max(time.monotonic() - self._heard_s, 0)

    @property
    def backlog_rows(self) -> int:
        return sum(backlog for _, backlog in self._feeds.values())

    def judge(self, asked: Heard) -> list[Verdict]:
        now, me = self._craft.now, self._craft.me
        self.expire()
        self._feeds[asked.listener] = now, asked.backlog
        self._heard_s = max(self._heard_s or -math.inf, time.monotonic() - asked.silent_s)
        living = self._craft.others.difference(self._craft.silent())
        if not living:  # Cut off, it can save nothing, and the others take its vessels.
            self._claims.clear()
        self._in_touch_since_s = min(self._in_touch_since_s, now) if living else math.inf
        cards, ages = self._craft.cards, dict(asked.heard)
        listed = {c: cards[c].presence.vessels for c in sorted(living & cards.keys(), reverse=True)}
        rivals = {craft: vessels for craft, vessels in listed.items() if vessels is not None}
        holders = {v: craft for craft, its in rivals.items() for v in its if v in ages}
        mine = len(self._claims) // _FULL_CARD, me
        rank = sum((len(its) // _FULL_CARD, craft) < mine for craft, its in rivals.items())
        # Twice as many craft wait each step longer: 14 s for the last of 1,000.
        wait_s = 1.5 + 1.25 * math.log2(1 + rank) if rank else 0.0
        # A craft first listens for the others' cards, and then waits its turn.
        if now - self._in_touch_since_s < wait_s + (2 * SPREAD_S if rivals else SPREAD_S):
            wait_s = math.inf
        spread_s = SPREAD_S if rivals else 0.0
        verdicts = [
            self._judge(asked.listener, vessel, now - age_s, holders, wait_s, spread_s)
            for vessel, age_s in ages.items()
        ]
        # The only craft with a feed has nobody to tell.
        self._show(frozenset(self._claims if rivals else ()))
        return verdicts

    def expire(self) -> None:
        now = self._craft.now
        feeds = self._feeds = {k: f for k, f in self._feeds.items() if now - f[0] < FEED_GONE_S}
        self._watches = {k: w for k, w in self._watches.items() if now - w.asked_s < 2 * QUIET_S}
        self._claims = {
            vessel: claim
            for vessel, claim in self._claims.items()
            if claim.listener in feeds and now - max(claim.heard_s, claim.made_s - 30) < QUIET_S
        }
        self._watches, self._claims = _newest(self._watches), _newest(self._claims)
        if not feeds:
            self._in_touch_since_s = math.inf
            self._show(None)

    def _judge(
        self,
        listener: str,
        vessel: int,
        heard_s: float,
        holders: Mapping[int, int],
        wait_s: float,
        spread_s: float,
    ) -> Verdict:
        now, me, holder = self._craft.now, self._craft.me, holders.get(vessel)
        watch = self._watches.setdefault((listener, vessel), _Watch())
        if now - watch.asked_s > FEED_GONE_S:
            watch.free_since_s = now
        if holder is not None and holder < me:
            self._claims.pop(vessel, None)
        claim, verdict = self._claims.get(vessel), Verdict(vessel, "leave")
        if claim and claim.listener != listener:  # Two receivers on this craft.
            watch.counted_by, watch.counted_until_s = me, claim.heard_s + 1
        elif holder is not None and not claim:
            watch.counted_by = watch.holder = holder
            watch.free_since_s, watch.counted_until_s = now, now - QUIET_S - 2 * FEED_GONE_S
        else:
            if watch.holder is not None:
                watch.counted_until_s, watch.holder = self._counted_until(watch.holder), None
            if not claim and heard_s > watch.counted_until_s:
                verdict.verdict = "wait"
                if now - watch.free_since_s >= wait_s:
                    claim = self._claims[vessel] = _Claim(listener, now, heard_s)
            if claim:
                claim.heard_s = max(claim.heard_s, heard_s)
                verdict.verdict = "send" if now - claim.made_s >= spread_s else "wait"
        if verdict.verdict != "wait":
            watch.free_since_s = now
        watch.asked_s = now
        if watch.counted_by is not None:
            verdict.by = self._craft.roster.name(watch.counted_by)
            verdict.counted_until_s_ago = now - watch.counted_until_s
        return verdict

    def _counted_until(self, holder: int) -> float:
        """Of a claim that has just ended. In doubt a row is counted twice, and not lost."""
        now, craft = self._craft.now, self._craft
        if holder not in craft.others or holder in craft.silent():
            return craft.heard_at(holder) - 1.5
        if craft.cards[holder].presence.vessels is None:
            return now - FEED_GONE_S - SPREAD_S
        return now - QUIET_S + 1


class Vessels:
    def __init__(self, driver: Driver) -> None:
        self._driver = driver
        self.claims = Claims(driver.craft, self._show)
        self._timer: asyncio.TimerHandle | None = None

    async def judge(self, request: web.Request) -> web.Response:
        asked = await read_body(request, Heard)
        craft = self._driver.craft
        with self._driver:
            verdicts = Verdicts(craft.roster.name(craft.me), self.claims.judge(asked))
        if self._timer:
            self._timer.cancel()
        self._timer = asyncio.get_running_loop().call_later(FEED_GONE_S + 0.1, self._expire)
        return reply(request, verdicts)

    def _show(self, vessels: frozenset[int] | None) -> None:
        with self._driver as core:
            core.show_vessels(vessels)

    def _expire(self) -> None:
        with self._driver:
            self.claims.expire()
