"""The clients that read: operators with tokens, visitors without, and watchers."""

import asyncio
import itertools
from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from random import Random
from typing import Any

import aiohttp
import numpy as np

from wakemap.client import AsyncOperator, Attempt, Receipt, Unavailable
from wakemap.lab.chaos.record import Event
from wakemap.lab.chaos.witness import Witness

Reply = dict[str, Any]

_READS_PER_S = 5
_KNOWN_CRAFT = 64
"""To each operator, which calls all that it knows at once when one is silent."""
_POLLS_PER_S = 800
"""Of all craft together, while a scenario waits for them."""


class Readers:
    def __init__(self, witness: Witness, http: aiohttp.ClientSession, seed: int) -> None:
        self._witness = witness
        self._running = witness.running
        self._http = http
        self._random = Random(seed)
        self._watches = itertools.count()
        area, rng = self._running.area, np.random.default_rng(seed)
        x, y = rng.uniform(0, (area.width_m, area.height_m), (200, 2)).T
        self._calls: dict[str, tuple[str, Reply | None]] = {
            "status": ("/v1/status", None),
            "patterns": ("/v1/patterns", None),
            "velocity": ("/v1/velocity", {"x": x[:2], "y": y[:2]}),
            "velocity grid": ("/v1/velocity", {"x": x, "y": y}),
        }

    def _operator(self, craft: Iterable[int], **options: Any) -> AsyncOperator:
        apis = [self._running.craft[index].api for index in craft]
        return AsyncOperator(self._http, apis, self._running.operator_key, patience_s=0, **options)

    async def _ask(self, operator: AsyncOperator, call: str) -> Reply | None:
        with suppress(Unavailable):
            return await operator.read(*self._calls[call])
        return None

    async def visit(
        self, craft: int, call: str = "status", save: Receipt | None = None, timeout_s: float = 5
    ) -> Reply | None:
        """One read with no token, or with a save's."""

        def note(attempt: Attempt) -> None:
            self._witness.read(attempt, call, save={save.stream: save.n} if save else None)

        token = save.token if save else ""
        operator = self._operator([craft], token=token, timeout_s=timeout_s, on_attempt=note)
        return await self._ask(operator, call)

    async def poll(
        self, craft: Sequence[int], enough: Callable[[int, Reply], object] = lambda *_: True
    ) -> None:
        """Visits each craft until its status is `enough`."""
        pause_s = max(0.02, len(craft) / _POLLS_PER_S)

        async def poll(index: int) -> None:
            await asyncio.sleep(self._random.uniform(0, pause_s))
            while not ((status := await self.visit(index)) and enough(index, status)):
                await asyncio.sleep(pause_s)

        await asyncio.gather(*map(poll, craft))

    async def operate(self, number: int) -> None:
        """Even operators go to another craft for each read. Odd ones linger, and ask for maps."""
        restless, call = number % 2 == 0, "status"

        def note(attempt: Attempt) -> None:
            self._witness.read(attempt, call, f"operator {number}")

        size = len(self._running.craft)
        known = self._random.sample(range(size), min(size, _KNOWN_CRAFT))
        operator = self._operator(known, on_attempt=note)
        while True:
            await asyncio.sleep(self._random.uniform(0, 2 / _READS_PER_S))
            if restless or self._random.random() < 0.05:
                operator.move_to(self._random.randrange(size))
            if not restless:
                call = self._random.choice(("status", "patterns", "velocity"))
            await self._ask(operator, call)

    async def haunt(self, craft: Sequence[int]) -> None:
        while True:
            await asyncio.sleep(self._random.uniform(0, 2 / _READS_PER_S))
            await self.visit(self._random.choice(craft), timeout_s=1)

    async def watch(self, craft: int) -> None:
        """Reads straight after some of the events."""
        name = self._running.craft[craft].name
        while True:
            watch = next(self._watches)
            with suppress(Unavailable):
                async for version in self._operator([craft]).watch():
                    self._witness.add(Event(name, watch, self._witness.clock(), version))
                    if self._random.random() < 0.2:
                        await self.visit(craft, self._random.choice(("status", "patterns")))
            await asyncio.sleep(0.2)
