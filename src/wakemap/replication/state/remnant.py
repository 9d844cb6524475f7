"""What can be told of the heads that reads leave out, for want of a lost page.

That page names the greatest round that it speaks of. A call on a feed of that round or an earlier
one is *in doubt*: the page may list it or not. Any later call is *sure*. A mend adds the sure calls
that reads lack, as the guests of a new link. It must not take their own links, since whoever holds
a head's tips is taken to hold all of that head.
"""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from functools import cached_property
from itertools import groupby

from msgspec.structs import replace

from wakemap.replication.state.cold import Cold
from wakemap.replication.state.heads import opened
from wakemap.replication.state.links import (
    REPEAT,
    Call,
    Calls,
    Chain,
    Guests,
    Link,
    depth_in,
    union,
)
from wakemap.replication.state.pages import Missing
from wakemap.replication.state.streams import round_of


def _opened_fully(cold: Cold, chains: Sequence[Chain]) -> tuple[Calls, int]:
    """Their union down to the first page that is not at hand, and the depth of that."""
    try:
        return union(opened(cold, chains, 0)), 0
    except Missing as page:
        return union(opened(cold, chains, depth := depth_in(page.name))), depth


def _sure(part: Calls, stream: int, top: int) -> Iterator[Link]:
    """Its calls on feeds after that round: each boot's own, and all guests under one name."""
    links = part.links.values()
    yield from (_with(its, ()) for its in links if round_of(its.stream) > top and not its.term)
    guests = (run for link in links for run in link.guests if round_of(run.stream) > top)
    yield _with(Link(stream), [*guests])


def _last_unlisted(part: Calls) -> int:
    """The last round of which it may hold a call that it cannot name."""
    old = (round_of(link.stream) for link in part.links.values() if link.term)
    return max(part.page.top if part.page else 0, part.ended[0] - 1, *old)


def _with(link: Link, guests: Sequence[Guests]) -> Link:
    batches = link.own + sum(len(run.rows) for run in guests)
    return replace(link, batches=batches, guests=(*guests,))


def _own_calls(link: Link) -> Iterator[Call]:
    idle = (serial for run in link.idle for serial in range(run.first, run.last + 1))
    for serial in {*idle, *dict(link.feeds)}:
        yield from (Call(link.stream, serial, n + 1) for n in range(link.reached(serial)))


@dataclass(frozen=True)
class Remnant:
    counted: Calls
    """What reads count, as opened to `depth`."""
    depth: int
    sure: tuple[Link, ...]
    doubted: int
    """The last round in doubt."""

    @classmethod
    def of(cls, cold: Cold, counted: Sequence[Chain], left_out: Sequence[Chain]) -> "Remnant":
        whole, depth = _opened_fully(cold, counted)
        top = whole.page.top if whole.page else 0
        parts = {chain.stream: _opened_fully(cold, [chain])[0] for chain in left_out}
        sure = (link for stream, part in parts.items() for link in _sure(part, stream, top))
        return cls(whole, depth, (*sure,), max(top, *map(_last_unlisted, parts.values())))

    def added_to(self, whole: Calls) -> Calls:
        links = dict(whole.links)
        for link in self.sure:
            had = links.get(link.stream, Link(link.stream))
            links[link.stream] = _with(
                max(had, link, key=lambda its: its.own), had.guests + link.guests
            )
        return union([Calls(links, whole.page, whole.ended)])

    @cached_property
    def _all(self) -> Calls:
        return self.added_to(self.counted)

    @cached_property
    def uncounted(self) -> list[Call]:
        """The sure calls that reads lack."""
        guests = (call for call, rows in self._all.guests.items() if rows > REPEAT)
        own = (call for link in self.sure for call in _own_calls(link))
        return sorted(call for call in {*guests, *own} if not self.counted.has(call))

    @cached_property
    def last_round(self) -> int:
        """Of the feeds of which reads may lack a call."""
        return max([self.doubted, *(round_of(call.stream) for call in self.uncounted)])

    def link(self, stream: int) -> Link:
        """With those as its guests. Only the sum of a boot's rows is known, so they share that."""
        rows = {call: self._all.guests.get(call, REPEAT) for call in self.uncounted}
        own = [call for call, its in rows.items() if its <= REPEAT]
        left = self._all.rows - self.counted.rows - sum(max(its, 0) for its in rows.values())
        rows |= {call: (left + place) // len(own) for place, call in enumerate(own)}
        runs = groupby(enumerate(rows), lambda its: (*its[1][:2], its[1].number - its[0]))
        calls = ([call for _, call in run] for _, run in runs)
        return _with(
            Link(stream), [Guests(*its[0], (*map(rows.__getitem__, its),)) for its in calls]
        )
