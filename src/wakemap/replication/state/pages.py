"""The pages on this disk. It deletes none, since any may be needed by a disk that is off.

A head is taken only once all its pages are here: see `replica`. So a stored head lacks one only if
a part of the disk was lost, or if an earlier release took it. That page is then fetched. It is
*lost* once every craft has said that it lacks it, and heads then do without it.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping
from functools import lru_cache, partial

from msgspec import msgpack

from wakemap.replication.effects import Effects
from wakemap.replication.recent import remember
from wakemap.replication.state.links import Chain, Leaves, Page, depth_in, depth_of, name_of
from wakemap.replication.state.shelf import Shelving

_WALKS, _LOST = "walks", "lost"
_WALKS_OF_A_CRAFT = 4  # One that is forgotten reads all that craft's pages once more.
_read_page: Callable[[bytes], Leaves] = lru_cache(64)(msgpack.Decoder(Leaves).decode)


def craft_of(name: bytes) -> int:
    return int.from_bytes(name[1:3])


def is_page(name: bytes) -> bool:
    return name.startswith(b"p")


def is_true_page(name: bytes, data: bytes) -> bool:
    return name == name_of(b"p", craft_of(name), data, depth_in(name))


class Missing(Exception):
    """A page is not at hand."""

    def __init__(self, page: Page) -> None:
        self.name = page.name


class Pages:
    def __init__(
        self, records: Mapping[str, bytes], io: Effects, store: Shelving, window: int
    ) -> None:
        self._io, self._store, self._window = io, store, window
        self._walks = defaultdict[int, dict[bytes, bytes | None]](dict)
        """By craft and page: the newest at or before it that was last found to be lacking."""
        if _WALKS in records and store.is_intact:
            for name, lacked in msgpack.decode(records[_WALKS]):
                self._walks[craft_of(name)][name] = lacked
        self.lost: set[bytes] = {*msgpack.decode(records[_LOST])} if _LOST in records else set()
        self.unwritten: dict[bytes, bytes] = {}
        self.changed: set[int] = set()
        """The craft of which one has come or gone, since the replica last emptied this."""
        self.added = 0

    def get(self, name: bytes) -> bytes | None:
        return self._store.get(name, 0)

    def put(self, name: bytes, data: bytes) -> None:
        if self.get(name) is not None:
            return
        if not is_true_page(name, data):
            raise ValueError("a page under another's name")
        _read_page(data)
        self._store.put(name, 0, data)
        self.unwritten[name], self.added = data, self.added + 1
        self._io.when_durable(partial(self._on_written, name))
        self.changed.add(craft_of(name))
        if name in self.lost:
            self._note_lost(self.lost - {name})

    def _on_written(self, name: bytes) -> None:
        self.unwritten.pop(name, None)

    def give_up(self, names: Iterable[bytes]) -> None:
        if names := {*names} - self.lost:
            self.changed.update(map(craft_of, names))
            self._note_lost(self.lost | names)

    def _note_lost(self, names: set[bytes]) -> None:
        self.lost = names
        self._io.write(_LOST, msgpack.encode(sorted(names)))

    def leaves(self, page: Page) -> Leaves:
        if (data := self.get(page.name)) is None:
            walks = self._walks[craft := craft_of(page.name)]
            if walks and page.name not in walks.values():
                self._forget([craft])  # It may have rotted.
            raise Missing(page)
        return _read_page(data)

    def back_from(self, name: bytes) -> Iterator[tuple[bytes, bytes]]:
        """That page and those before it, as far as they are at hand."""
        while (data := self.get(name)) is not None:
            yield name, data
            if not (page := _read_page(data).earlier):
                return
            name = page.name

    def first_lacked(self, newest: bytes) -> bytes | None:
        """Of that page and all before it."""
        walks = self._walks[craft_of(newest)]
        lacked: bytes | None = newest
        while lacked and (lacked := walks.get(lacked, lacked)) and (data := self.get(lacked)):
            earlier = _read_page(data).earlier
            lacked = earlier.name if earlier else None
        remember(walks, newest, lacked, _WALKS_OF_A_CRAFT)
        return lacked

    def awaited(self, chain: Chain) -> bytes | None:
        """The first that it lacks, unless that is lost."""
        lacked = self.first_lacked(chain.page.name) if chain.page else None
        return None if lacked in self.lost else lacked

    def derive(self, old: Chain, new: Chain) -> list[bytes]:
        """Keeps and names the pages that were sealed from one chain on the way to the other."""
        pages = {}
        while depth_of(old.page) < depth_of(new.page) and len(old.links) > 1:
            old, page, pages[page.name] = old.seal(self._window)
        if old.page != new.page:
            return []
        for name, data in pages.items():
            self.put(name, data)
        return [*pages]

    def on_moved(self, was_intact: bool) -> None:
        """A boot goes on from the deepest walks, and so reads nothing on the shelf."""
        self._forget([] if was_intact else [*self._walks])

    def _forget(self, crafts: list[int]) -> None:
        for craft in crafts:
            self.changed.add(craft)
            self._walks.pop(craft, None)
        deepest = [max(walks.items()) for walks in self._walks.values() if walks]
        self._io.write(_WALKS, msgpack.encode(deepest))
