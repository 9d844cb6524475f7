"""The end of a live feed."""

import asyncio
import math
import time
from contextlib import suppress


class Stop(asyncio.Event):
    """Once it is set, what was heard is still delivered, until `last_s`."""

    last_s, is_signalled = math.inf, False

    def within(self, seconds: float) -> None:
        self.last_s = min(self.last_s, time.monotonic() + seconds)
        self.set()

    async def pause(self, seconds: float) -> None:
        with suppress(TimeoutError):
            await asyncio.wait_for(self.wait(), seconds)
        await asyncio.sleep(0.02)
