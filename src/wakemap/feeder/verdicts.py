"""A live feed's side of `POST /v1/vessels`: it asks any craft that can save."""

from collections.abc import Mapping, Sequence
from typing import Any

import aiohttp
from msgspec import msgpack

from wakemap.client import ClientError, Endpoint, Target
from wakemap.feeder.backlog import Held
from wakemap.node.ages import Stamp, age_s, stamp
from wakemap.node.api.sharing import DATED_S
from wakemap.readers.reports import track_number

MOST_ROWS, _LEAST_ROWS = 5000, 50
_TIMEOUT_S = 2.5
"""Two calls a turn, and a craft forgets a feed that has not called for 5 s."""
_QUICK_S = 0.6


class Verdicts:
    def __init__(self, http: aiohttp.ClientSession, target: Target, listener: str) -> None:
        self._http, self._target, self._listener = http, target, listener
        self._craft = ""
        self._endpoints: dict[str, Endpoint] = {}
        self._rows = MOST_ROWS
        """As many as the link carries in one call."""
        self.untold: list[Held] = []
        """Marked rows that are in batches, of which no craft has been told yet."""
        self.trouble = ""
        self._late_s: dict[Held, float] = {}
        """How much earlier than here others heard a report."""

    @property
    def room(self) -> int:
        return max(self._rows - len(self.untold), 0)

    async def ask(
        self, able: Sequence[str], held: Sequence[Held], news: Mapping[str, Any]
    ) -> list[str]:
        """A verdict for each row; or none without an answer, and the rows wait."""
        craft = list(able or self._target.craft)
        self._craft = self._craft if self._craft in craft else craft[0]
        if self._craft not in self._endpoints:
            self._endpoints[self._craft] = self._target.renewed().endpoint(self._http, self._craft)
        now, told = stamp(), self.untold[: self._rows]
        asked, sent = ([self._row(one, now) for one in some] for some in (held, told))
        body = msgpack.encode({"listener": self._listener, "held": asked, "sent": sent, **news})
        attempt = await self._endpoints[self._craft].call("POST", "/v1/vessels", _TIMEOUT_S, body)
        took_s, size = attempt.ended_s - attempt.started_s, len(asked) + len(sent)
        if took_s > 2 * _QUICK_S and size > _LEAST_ROWS:
            self._rows = max(int(size * _QUICK_S / took_s), _LEAST_ROWS)
        elif attempt.status == 200 and took_s < _QUICK_S and 2 * size > self._rows:
            self._rows = min(self._rows * 3 // 2, MOST_ROWS)
        if attempt.status == 200:
            self.trouble, self.untold = "", self.untold[len(told) :]
            late_s = self._late_s
            for place, by_s in attempt.reply.get("late_s", ()):
                late_s[held[place]] = late_s.get(held[place], 0) + by_s
            if held:
                self._late_s = {one: late_s[one] for one in (*held, *self.untold) if one in late_s}
            return list(attempt.reply["verdicts"])
        if attempt.denied and len(craft) == 1:
            raise ClientError(attempt.error, attempt.status, attempt.reply)
        self.trouble = attempt.error
        self._craft = craft[(craft.index(self._craft) + 1) % len(craft)]
        return []

    def _row(self, held: Held, now: Stamp) -> tuple[int, float]:
        if (age := age_s(held.heard, now)) is None:
            age = _undated_s(held.heard, now)
        mark, age = held.row[6], max(age + self._late_s.get(held, 0), 0)
        return mark, round(age) if age > 10 else age  # An integer takes a third of the bytes.


def _undated_s(then: Stamp, now: Stamp) -> float:
    """For an age that a reboot has lost. It is years from any other boot's, so nothing matches it.
    But it keeps the gaps between reports, so one that the craft knows dates those beside it."""
    heard_s = then[1] if then[0] else then[2]
    shift_s = track_number(f"{then[0]} {now[0]}") % int(6 * DATED_S)
    return 2 * DATED_S + (shift_s + now[1] - heard_s) % (6 * DATED_S)
