"""Calls many craft, with only as many calls at once as the link carries.

All at once, their handshakes would share a narrow link, and miss their time together. So the window
widens while calls are about as quick as the quickest, and narrows when they are not, as in TCP
Vegas. A craft that is off sends nothing, so it takes no place in the window.
"""

import asyncio
import time
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from math import inf

from yarl import URL

from wakemap.client._http import Attempt

_FIRST_WIDTH, _MOST_WIDTH = 4, 256
_SLACK_S = 0.25
_Call = Callable[[str, float], Awaitable[Attempt]]


class Window:
    def __init__(self, timeout_s: float, patience_s: float = 0) -> None:
        """Until some craft has answered, one that takes a connection gets `patience_s`."""
        self._timeout_s, self._patience_s = timeout_s, patience_s
        self._width, self._in_flight = _FIRST_WIDTH, 0
        self._quickest_s, self.slowest_s = inf, 0.0
        self._has_room, self._knocks = asyncio.Condition(), asyncio.Semaphore(_MOST_WIDTH)
        self._patient: set[asyncio.Timeout] = set()

    async def each(self, apis: Sequence[str], call: _Call) -> list[Attempt]:
        """`call` takes an address, and the longest silence that it is to bear."""
        if len(apis) <= _FIRST_WIDTH and not self._patience_s:
            return await asyncio.gather(*(self._timed(api, call) for api in apis))
        return await asyncio.gather(*(self._in_turn(api, call) for api in apis))

    async def _in_turn(self, api: str, call: _Call) -> Attempt:
        try:
            async with self._knocks, asyncio.timeout(self._timeout_s):
                url = URL(api)
                (await asyncio.open_connection(url.host, url.port))[1].close()
        except TimeoutError:
            return unanswered(api, f"no reply within {self._timeout_s:g} s")
        except (OSError, ValueError):
            return await call(api, self._timeout_s)  # It names the cause.
        async with self._has_room:
            await self._has_room.wait_for(lambda: self._in_flight < self._width)
            self._in_flight += 1
        async with asyncio.TaskGroup() as group:
            task = group.create_task(self._timed(api, call))
            await asyncio.wait([task], timeout=self._timeout_s + self.slowest_s)  # Or it hangs.
            async with self._has_room:
                self._in_flight -= 1
                self._has_room.notify(self._width - self._in_flight)
        return task.result()

    async def _timed(self, api: str, call: _Call) -> Attempt:
        began_s, is_patient = time.monotonic(), self._quickest_s == inf and self._patience_s
        silence_s = self._patience_s if is_patient else max(self._timeout_s, round(self.slowest_s))
        attempt = None
        with suppress(TimeoutError):
            async with asyncio.timeout(None) as limit:
                self._patient.update([limit] if is_patient else [])
                try:
                    attempt = await call(api, silence_s)
                finally:
                    self._patient.discard(limit)
        if attempt and attempt.status:
            self._on_answer(time.monotonic() - began_s)
        return attempt or unanswered(api, "no reply, though others have answered")

    def _on_answer(self, took_s: float) -> None:
        self._quickest_s = min(self._quickest_s, took_s)
        self.slowest_s = max(self.slowest_s, took_s)
        excess = took_s / (self._quickest_s + _SLACK_S)
        self._width = min(max(self._width + (excess < 1.25) - (excess > 2), 2), _MOST_WIDTH)
        for limit in (its for its in self._patient if not its.expired()):
            limit.reschedule(asyncio.get_running_loop().time() + self._timeout_s + self.slowest_s)


def unanswered(api: str, why: str) -> Attempt:
    now = time.monotonic()
    return Attempt(api.rstrip("/"), "GET", "", now, now, 0, {"error": why}, connected=False)
