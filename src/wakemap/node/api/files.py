"""The call by which `feed` claims a file, and learns of other ledgers' (see `node/fed`)."""

import asyncio
from pathlib import Path

from aiohttp import web
from msgspec import Struct
from msgspec.structs import astuple, replace

from wakemap.node.api.http import Refusal, read_body, reply
from wakemap.node.driver import Driver
from wakemap.node.fed.disk import Disk
from wakemap.node.fed.exchange import Exchange, Vote
from wakemap.node.fed.marks import Mark
from wakemap.replication import Notice

ASKING_S = 12.0
"""For a mark to cross the radios, and word of it to come back."""
_ENOUGH_S = 6.0
"""Until then it waits for every craft in reach, since only some may have an old mark."""
_MOST_CALLS = 64
_WAY_OUT = "If no other account or machine has fed these rows, give --as-new"


class Marks(Struct, omit_defaults=True):
    files: list[Mark]
    witnessed: bool = False
    agreed: bool = False
    """Most craft have these."""


class Files:
    def __init__(self, driver: Driver, folder: Path) -> None:
        self._driver, self._disk = driver, Disk(folder)
        self._exchange = Exchange(driver.craft)
        self._calls, self._disk_fails = 0, False
        self._changed, self._shown = asyncio.Event(), list[Notice]()
        self._loaded = asyncio.Event()
        self._tasks = list(map(asyncio.create_task, [self._tick_forever(), self._store_forever()]))

    async def mark(self, request: web.Request) -> web.Response:
        """Note that a file is being fed, or has been. Gives the files that may share its rows."""
        asked, exchange = await read_body(request, Mark), self._exchange
        await self._loaded.wait()
        anyway = asked.anyway or asked.rank > 0
        if asked.witnessed:
            if self._calls >= _MOST_CALLS:
                raise Refusal(429, "too many files are being fed through this craft; retry later")
            if len(exchange.living) < exchange.majority and not anyway:
                raise self._too_few(len(exchange.living), "are in reach")
        agreed = False
        if asked.rows:
            self._leave(replace(asked, witnessed=False, anyway=False, serial=0, folded=False))
            self._calls += 1
            try:
                agreed = await self._kept(asked.witnessed, anyway)
            finally:
                self._calls -= 1
        marks = list(filter(asked.concerns, exchange.marks))
        if not asked.head:  # A feed of 0.5.0 knows no other fields, and no other marks.
            known = (m for m in marks if not (m.withdrawn or m.folded))
            within = (m for m in known if asked.first_t <= m.first_t and m.last_t <= asked.last_t)
            marks = [Mark(*astuple(m)[:6]) for m in within]
        return reply(request, Marks(marks, asked.witnessed, agreed))

    def _leave(self, mark: Mark) -> None:
        marks, run = self._exchange.marks, (mark.claim, mark.digest)
        same = [m for m in marks if (m.claim, m.digest) == run]
        if not (mark.claim or mark.saved):  # To a feed of 0.5.0, a file's first sender owns it.
            same = [m for m in marks if m.digest == mark.digest and not m.withdrawn]
        if not any(m.rank >= mark.rank for m in same):
            serial = min(max((m.serial for m in marks), default=0) + 1, 1 << 62)
            self._exchange.leave(replace(mark, serial=serial * bool(mark.claim)))
            self._show()
        self._disk_fails = False
        self._changed.set()

    async def _kept(self, witnessed: bool, anyway: bool) -> bool:
        """Whether most craft have it. Every set that this craft has from now on holds the mark."""
        exchange, me, loop = self._exchange, self._driver.craft.me, asyncio.get_running_loop()
        digests, votes, began_s = set(), dict[int, Vote](), loop.time()
        while (waited_s := loop.time() - began_s) < ASKING_S and not self._disk_fails:
            digests.add(exchange.digest)
            votes |= exchange.votes(digests)
            if me in votes and not witnessed:
                return False
            all_in = waited_s > _ENOUGH_S or votes.keys() >= set(exchange.living)
            if me in votes and all_in and (anyway or exchange.are_enough(votes)):
                return exchange.are_enough(votes)
            await asyncio.sleep(0.05)
        if self._disk_fails or me not in votes:
            raise Refusal(503, "this craft cannot keep the file's mark on its disk; use another")
        raise self._too_few(sum(vote.whole for vote in votes.values()), "have caught up on that")

    def _too_few(self, count: int, state: str) -> Refusal:
        some = f"only {count} of {len(self._driver.craft.others) + 1} craft {state}"
        return Refusal(503, f"most craft must say what was fed, and {some}. {_WAY_OUT}")

    async def _tick_forever(self) -> None:
        exchange = self._exchange
        marks, exchange.caught_up = await asyncio.to_thread(self._disk.read)
        exchange.add(marks)
        self._loaded.set()
        while True:
            exchange.tick(urgent=self._calls > 0)
            self._show()
            self._changed.set()
            await asyncio.sleep(exchange.tick_s)

    async def _store_forever(self) -> None:
        exchange, stored = self._exchange, (0, False)
        while await self._changed.wait():
            self._changed.clear()
            if (state := (exchange.digest, exchange.caught_up)) != stored:
                done = await asyncio.to_thread(self._disk.write, exchange.marks, state[1])
                stored = state if done else (0, False)
                self._disk_fails, exchange.stored = not done, stored[0]
                self._show()
                await asyncio.sleep(1.0 * self._disk_fails)

    def _show(self) -> None:
        if (notices := self._exchange.notices) != self._shown:
            self._shown = notices
            with self._driver as core:
                core.show_notices(notices, Files)
