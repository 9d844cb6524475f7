import asyncio
from unittest.mock import AsyncMock

import pytest

from wakemap.node.api import downloads


def test_a_download_ends_only_when_its_caller_stops_taking_parts(monkeypatch):
    monkeypatch.setattr(downloads, "_LONGEST_PAUSE_S", 1.0)
    taken = []

    async def take():
        async with downloads.Downloads(AsyncMock()).solved("all", [], [], 1) as (_, parts):
            parts.extend([0.2] * 8 + [60, 0])
            while parts:
                taken.append(parts.popleft())
                await asyncio.sleep(taken[-1])

    with pytest.raises(TimeoutError):
        asyncio.run(take())
    assert taken == [0.2] * 8 + [60]
