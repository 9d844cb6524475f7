"""Which calls no program could count exactly, since a page is on no disk.

The simulation keeps every page that was ever written, so it can read one that the fleet has lost.
It asks no craft which pages are lost, or which calls they put in doubt. The two proofs are in
journal/mending-what-is-sure.md, under "The calls in doubt".
"""

from collections.abc import Collection, Iterable, Iterator, Mapping

from msgspec import msgpack

from wakemap.lab.dst.hosts import Disk
from wakemap.replication import owner, round_of
from wakemap.replication.state.links import Call, Leaves, Link


class LostPages:
    def __init__(self) -> None:
        self._written: dict[bytes, bytes] = {}
        self._lost: set[bytes] = set()
        """Those that have been found on no disk. A backup may have brought one back since."""

    def on_written(self, pages: Mapping[bytes, bytes]) -> None:
        for name, data in pages.items():
            self._written.setdefault(name, data)

    def search(self, disks: Iterable[Disk]) -> None:
        """These are all that could give a page."""
        self._lost |= set(self._written).difference(*(disk.cold("p") for disk in disks))

    def in_doubt(
        self, calls: Mapping[int, Call], counted: int, left_out: int, at_hand: Collection[Disk]
    ) -> int:
        """Of the batches `left_out`, whose `calls` these are by batch.

        If the answer counts a lost page, they are those of its craft that it might list, which are
        on feeds of its rounds. If the answer leaves one out, they are those that it does list.
        """
        doubted = 0
        for name in self._lost.difference(*(disk.cold("p") for disk in at_hand)):
            links = [*self._links(name)]
            craft, top = owner(links[0].stream), max(max(link.rounds) for link in links)
            own = {batch: call for batch, call in calls.items() if owner(call.stream) == craft}
            listed = sum(1 << b for b, call in own.items() if any(its.has(call) for its in links))
            if not listed & ~counted:
                doubted |= sum(1 << b for b, call in own.items() if round_of(call.stream) <= top)
            elif not listed & ~left_out:
                doubted |= listed
        return doubted & left_out

    def _links(self, name: bytes) -> Iterator[Link]:
        """Of that page and all before it, which only it names."""
        earlier, links = msgpack.decode(self._written[name], type=Leaves)
        yield from links
        if earlier and earlier.name in self._written:
            yield from self._links(earlier.name)
