"""What a client would get from a craft. The checker sees no more of the core than this.

That includes its one limit: after many bad disks, a page that lists old boots may be gone.
"""

import zlib
from collections.abc import Collection, Mapping
from dataclasses import dataclass, field

from msgspec import msgpack

from wakemap.replication import Craft
from wakemap.replication.state.links import Leaves

Token = Mapping[int, int]
Pages = Mapping[bytes, bytes]


@dataclass(slots=True)
class Answer:
    version: dict[int, int] = field(default_factory=dict)
    finished: dict[int, tuple[int, int]] = field(default_factory=dict)
    """By craft: `before` and `batches`."""
    batches: int = 0
    repeats: int = 0
    mapped: list[bytes] = field(default_factory=list)
    """The bodies from which the map is made."""
    unmapped: list[bytes] = field(default_factory=list)
    """Those whose batches are only counted. They may share batches with any other."""
    unmapped_rows: int = 0
    holding_back: set[int] = field(default_factory=set)
    """The craft that have an unsettled head."""
    token: dict[int, int] = field(default_factory=dict)
    digest: tuple[tuple[int, int, int], ...] = ()


def beyond_comparing(craft: Craft, pages: Pages) -> list[bytes]:
    """The bodies of the heads that it has set aside, if a page of their craft is on no disk."""
    return [
        head.body
        for origin, heads in craft.replica.aside.items()
        if has_lost_a_page(craft, origin, pages)
        for head in heads
    ]


def has_lost_a_page(craft: Craft, origin: int, pages: Pages) -> bool:
    """Of one of the origin's heads at that craft."""
    for head in (*craft.replica.heads(origin), *craft.replica.aside.get(origin, ())):
        page = head.chain.page
        while page and page.name in pages:
            page = msgpack.decode(pages[page.name], type=Leaves).earlier
        if page:
            return True
    return False


def held_up(crafts: Collection[Craft], pages: Pages) -> set[int]:
    """The origins for which some of these stand or refuse, with a page that none of them has."""
    return {
        origin
        for craft in crafts
        for origin in (craft.replica.standing | craft.replica.withheld) & craft.replica.aside.keys()
        if has_lost_a_page(craft, origin, pages)
    }


def pieces_in(records: Mapping[str, bytes]) -> dict[str, bytes]:
    """Those that a disk may drop, once it has too many."""
    return {key: data for key, data in records.items() if key.startswith("cold/")}


def pages_in(records: Mapping[str, bytes]) -> dict[str, bytes]:
    return {key: data for key, data in records.items() if key.startswith(f"cold/{b'p'.hex()}")}


def heard_in(records: Mapping[str, bytes]) -> list[bytes]:
    """The log of gossip, whose compression hides its batches."""
    packed = (data for key, data in records.items() if data and key.startswith("heard/"))
    return [*map(zlib.decompress, packed)]


def answer(craft: Craft) -> Answer:
    read = Answer()
    for origin, reading in sorted(craft.face.readings.items()):
        read.version |= reading.version
        read.finished[origin] = reading.before, reading.finished
        read.batches += reading.batches
        read.repeats += reading.repeats
        read.mapped += [head.body for head in reading.mapped]
        read.unmapped += [head.body for head in reading.heads if head not in reading.mapped]
        read.unmapped_rows += reading.unmapped_rows
        if not all(head.settled for head in reading.heads):
            read.holding_back.add(origin)
        read.token |= reading.token
        read.digest += tuple((head.stream, head.epoch, head.mark) for head in reading.heads)
    return read
