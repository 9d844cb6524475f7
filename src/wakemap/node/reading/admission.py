"""Lets a read in only when the craft has caught up, and holds all that its token names."""

import asyncio
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from functools import partial

from wakemap.node.driver import Driver
from wakemap.node.reading.tokens import Tokens
from wakemap.node.reading.views import Views, Watcher
from wakemap.node.refusal import Refusal
from wakemap.replication import owner, stream_name

_LOOK_EVERY_S = 0.25
"""After a lost shelf an old token may take a page, whose coming wakes no watcher."""
_FEW_TOKENS = 200
"""More are decoded beside the loop: the most that fit a header take a second."""
_MAX_WAITING = 512
_NAMED_IN_ERROR = 8
_HAND_OVER = ". A retired craft must hand over; if it never can, retire it with --stolen"


class Admission:
    def __init__(self, driver: Driver, tokens: Tokens, views: Views, wait_s: float = 2.0) -> None:
        """A read waits `wait_s` for what its token names."""
        self._wait_s = wait_s
        self._driver, self._craft = driver, driver.craft
        self._tokens, self._views = tokens, views

    def require_ready(self) -> None:
        if self._craft.retired:
            raise Refusal(503, "this craft is retired; ask another", waiting_for=[])
        if not self._craft.ready:
            waiting_for = self._craft.waiting_for()
            named = ", ".join(waiting_for[:_NAMED_IN_ERROR]) or "its next tick"
            if len(waiting_for) > _NAMED_IN_ERROR:
                named += f" and {len(waiting_for) - _NAMED_IN_ERROR} more"
            why = f"this craft is catching up, and waits for {named}; retry, or ask another"
            if self._craft.roster.retired.intersection(self._craft.awaited()):
                why += _HAND_OVER
            raise Refusal(503, why + self._driver.why_alone, waiting_for=waiting_for)

    @contextmanager
    def watching(self, watcher: Watcher) -> Iterator[None]:
        if len(self._views.watchers) >= _MAX_WAITING:
            raise Refusal(429, "too many readers are waiting; retry later, or ask another craft")
        self._views.watchers.add(watcher)
        try:
            yield
        finally:
            self._views.watchers.remove(watcher)

    async def admit(self, tokens: str) -> None:
        """Returns once the replica may be read and covers the tokens. Nothing may yield after."""
        if not tokens or self._views.surely_covers(tokens):
            return self.require_ready()
        lacking = self._behind(version := await self.decoded(tokens))
        self.require_ready()
        until = asyncio.get_running_loop().time() + self._wait_s

        def has_come() -> bool:
            nonlocal lacking
            return not (lacking := self._behind(lacking))

        if lacking and not await self._wait(has_come, until):
            raise self._refusal(lacking, version)
        is_shown = partial(self._views.catch_up, version, self._craft.changes)
        if not (is_shown() or await self._wait(is_shown, until)):
            self._views.show_all()
        self.require_ready()

    async def _wait(self, holds: Callable[[], bool], until: float) -> bool:
        """Whether it has come to hold by that time of the loop's."""
        woken, now = asyncio.Event(), asyncio.get_running_loop().time
        with self.watching(lambda _: woken.set()):
            while now() < until:
                with suppress(TimeoutError):
                    async with asyncio.timeout_at(min(now() + _LOOK_EVERY_S, until)):
                        await woken.wait()
                woken.clear()
                if holds():
                    return True
        return False

    async def decoded(self, tokens: str) -> dict[int, int]:
        try:
            if tokens.count(",") > _FEW_TOKENS:
                return await asyncio.to_thread(self._tokens.version, tokens)
            return self._tokens.version(tokens)
        except ValueError:
            raise Refusal(400, "Wakemap-Token is not a token of this fleet; drop it") from None

    def _behind(self, version: dict[int, int]) -> dict[int, int]:
        with self._driver as core:  # A token can show that this craft's disk is old.
            lacking = core.lacks({stream: n for stream, n in version.items() if stream >= 0})
        generation = self._craft.roster.generation
        return lacking | {key: n for key, n in version.items() if key < 0 and generation(~key) < n}

    def _refusal(self, lacking: dict[int, int], version: dict[int, int]) -> Refusal:
        streams, name = {s: n for s, n in lacking.items() if s >= 0}, self._craft.roster.name
        with self._driver as core:
            gone = core.gone(streams)
        if gone:
            names = ", ".join(sorted({name(owner(stream)) for stream in gone}))
            why = (
                f"the token names batches of {names} that no craft of the fleet has any more;"
                " go on with this reply's `token`, which covers all the rest"
            )
            lost = {stream_name(stream): version[stream] for stream in sorted(gone)}
            return Refusal(410, why, lost=lost, token=self._without(version, gone))
        waiting_for = sorted({name(owner(stream)) for stream in streams})
        waiting_for += ["a newer roster"] * (len(streams) < len(lacking))
        why = "this craft is behind the token; retry, or ask another"
        if any(self._craft.roster.shuts_out(owner(stream)) for stream in streams):
            why += ". Its batches may be lost, which is known once every craft has been heard"
        return Refusal(503, why, waiting_for=waiting_for)

    def _without(self, version: dict[int, int], gone: set[int]) -> str:
        """A stream also stands for earlier ones, so this craft's newest take its place."""
        streams = {s: n for s, n in version.items() if s >= 0 and s not in gone}
        for craft in {*map(owner, gone)} & self._craft.readings.keys():
            own = self._craft.readings[craft].token
            streams |= {stream: max(n, streams.get(stream, 0)) for stream, n in own.items()}
        return self._tokens.token(streams, {~key: n for key, n in version.items() if key < 0})
