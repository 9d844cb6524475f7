"""A station that is asked more about the past than it can hold."""

import asyncio
from unittest.mock import AsyncMock, MagicMock

from aiohttp.test_utils import make_mocked_request
from history.lanes import GRID

from wakemap.node.api.past import PastCalls
from wakemap.node.refusal import Refusal

YEARS, WEEK = "from=2016-02-01&to=2026-01-31", "from=2026-01-25&to=2026-01-31"


def test_a_crowd_of_long_questions_is_refused_and_leaves_room_for_short_ones():
    async def statuses(*queries):
        """A question that is let in waits for the others to be asked, and then gets 503."""

        async def question(_):
            await asyncio.sleep(0)
            raise OSError

        station, reading = MagicMock(grid=GRID, question=question), (AsyncMock(), MagicMock(), None)
        calls = PastCalls(None, None, None, station, None, None, None, reading)
        asked = (make_mocked_request("GET", f"/?{its}&columns=1&rows=1") for its in queries)
        refusals = await asyncio.gather(*map(calls.density, asked), return_exceptions=True)
        assert all(isinstance(its, Refusal) for its in refusals)
        return [its.status for its in refusals]

    assert asyncio.run(statuses(YEARS, YEARS, YEARS, WEEK)) == [503, 503, 429, 503]
