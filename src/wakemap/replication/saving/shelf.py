"""The spare pages for which memory and the ledger have no room. They are moved, never deleted.

So whichever disk has a head can as a rule explain it, be that to a craft that was laid up for a
year, or to a fleet that is restored from backups of mixed ages. The driver keeps the *shelf* (see
`effects`), and this craft asks it as it would a neighbour.

A *gap* is a page that comes just before a shelved one, and is not known to be on this disk.
"""

from collections.abc import Callable, Iterable, Sequence
from functools import partial

from wakemap.replication.effects import SHELF, Shelved
from wakemap.replication.part import Part, Shared

RUN = 24  # Pages. They fill a reply.
_MOST_WAITING = 16  # Of neighbours' questions. Only a disk that hangs lets so many wait.


class Lookups:
    """What the shelf has under some names, for as long as those are of interest."""

    def __init__(self, recall: Callable[[bytes, Callable[[Shelved], None]], None]) -> None:
        self._recall = recall
        self._replies: dict[bytes, list[Shelved]] = {}

    def renew(self, names: Iterable[bytes]) -> None:
        before, self._replies = self._replies, {}
        for name in dict.fromkeys(names):
            self._replies[name] = before.get(name, [])
            if name not in before:
                self._recall(name, self._replies[name].append)

    def forget(self, name: bytes) -> None:
        self._replies.pop(name, None)

    def found(self, name: bytes) -> Shelved:
        return next(iter(self._replies.get(name, ())), {})

    def lacks(self, name: bytes) -> bool:
        """False until the shelf has answered."""
        return any(name not in reply for reply in self._replies.get(name, ()))


class Shelf(Part):
    def __init__(self, shared: Shared) -> None:
        super().__init__(shared)
        self.wanted = Lookups(lambda name, then: self._recall([name], RUN, then))
        self._probed = Lookups(lambda name, then: self._recall([name], 1, then))
        self._moving: Shelved = {}
        self._waiting = 0

    def put(self, names: Sequence[bytes]) -> None:
        cold = self._ledger.cold
        earlier = filter(None, (next(cold.earlier(name), None) for name in names))
        cold.put_gaps(cold.gaps.union(earlier).difference(names))
        for name in names:
            self._moving[name] = cold.items[name]
            self._io.write(SHELF + name.hex(), cold.items[name])
            cold.drop(name)
            self._io.when_durable(partial(self._on_moved, name))
            self.wanted.forget(name)
            self._probed.forget(name)

    def _on_moved(self, name: bytes) -> None:
        self._moving.pop(name, None)

    def _recall(self, names: Sequence[bytes], count: int, then: Callable[[Shelved], None]) -> None:
        moving = {name: self._moving[name] for name in names if name in self._moving}
        self._io.recall(names, count, lambda found: then(moving | found))

    def serve(self, names: Sequence[bytes], then: Callable[[Shelved], None]) -> None:
        def served(found: Shelved) -> None:
            self._waiting -= 1
            then(found)

        if names and self._waiting < _MOST_WAITING:
            self._waiting += 1
            self._recall(names[:RUN], RUN // len(names[:RUN]), served)

    def lacked(self, edges: Iterable[bytes]) -> set[bytes]:
        """Of its gaps, and of these pages, at which the heads' pages in memory end."""
        cold = self._ledger.cold
        ends = ([gap, *cold.earlier(gap)][-1] for gap in cold.gaps)
        gaps = frozenset(end for end in ends if end not in cold)
        self._probed.renew(names := sorted(gaps.union(edges)))
        cold.put_gaps(frozenset(gap for gap in gaps if gap not in self._probed.found(gap)))
        return {*filter(self._probed.lacks, names)} if self._io.shelf_takes_pages() else set()
