"""The caps of saving, shrunk so that a storm of a minute reaches what takes a fleet years."""

from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from random import Random
from unittest.mock import patch

from wakemap.replication.saving import writer

_SMALL = {
    "saving.pages._SPARE_PAGES": (0, 8),
    "state.cold._MOST_LINKS": (8,),
    "state.replica._MOST_DROPPED": (16,),
    "state.registers._BUSY_FEEDS": (1, 2, 4),
    "saving.pages._WARDS": (2,),
    "saving.writer._HEAVIEST_LINK": (10, 16),
    "saving.writer._MOST_UNFINISHED": (2,),
    "saving.writer._MOST_PLACES": (64,),
    "saving.writer._MOST_AWAITING": (64,),
    "saving.guests._MOST_FEEDS": (2,),
    "saving.guests._MOST_GUESTS": (16,),
    "saving.retention._UNWRITTEN_PIECES": (0,),
    "saving.saves._PAGES_BYTES": ((0, 1000),),
    "state.heard._MOST_VOUCHED": (64,),
    "saving.fetching._MOST_NAMES": (2,),
    "saving.fetching._MOST_NAMES_SHOWN": (128,),
    "saving.recovery._MOST_GAPS": (2,),
    "saving.saves._MOST_REMEMBERED": (16,),
    "saving.ledger._MOST_ADVANCES": (2,),
    "saving.adding._SHARE": (16,),
    "saving.estate._MOST_AT_ONCE": (4,),
}


def are_links_light() -> bool:
    """If so, a storm leaves the heads and pieces of hundreds of boots."""
    return writer._HEAVIEST_LINK in _SMALL["saving.writer._HEAVIEST_LINK"]


@contextmanager
def shrunk(random: Random, every: bool) -> Iterator[None]:
    """Unless `every` one is, a third of the storms have none shrunk, and a third all."""
    share = 1.0 if every else random.choice((0.0, 0.6, 1.0))
    with ExitStack() as stack:
        for name, values in _SMALL.items():
            if random.random() < share:
                stack.enter_context(patch(f"wakemap.replication.{name}", random.choice(values)))
        yield
