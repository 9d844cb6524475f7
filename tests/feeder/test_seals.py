import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from wakemap.feeder.relay import Relay


@pytest.mark.parametrize(("saved_at", "seals"), [("old", 1), ("stand-in", 0)])
def test_a_backlog_is_sealed_only_where_its_last_rows_were_saved(saved_at, seals):
    seal, last = SimpleNamespace(craft="old", set=AsyncMock()), SimpleNamespace(craft=saved_at)
    drained = SimpleNamespace(_unsealed={"backlog": (seal, last)}, _lookouts={})
    asyncio.run(Relay._set_seals(drained, None))
    assert seal.set.await_count == seals
