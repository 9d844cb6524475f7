"""What the core knows of a craft's past days: three kinds of opaque bytes.

    draft   the open tallies. It goes with a head's fine body, and a save carries its change
    tally   a sealed one. It has a name, and is never dropped: see `saving.tallies`
    spare   a draft that only a fork or a lost disk would need: a boot's last, or one guest's

A fleet of format 8 keeps all three on their own craft's disk alone.
"""

from collections.abc import Callable
from hashlib import blake2b
from typing import NamedTuple

SHARED_FROM = 9
"""The first format in which they travel, and in which links have dates."""


class Drafts(NamedTuple):
    """All that is malformed raises ValueError. An empty draft stands for none."""

    diff: Callable[[bytes, bytes], bytes] = lambda _, new: new
    patch: Callable[[bytes, bytes], bytes | None] = lambda _, change: change
    """None if the change leads from a draft, and the old one is empty."""
    parts: Callable[[bytes], list[bytes]] = lambda draft: [draft]
    """Tallies that have all of it, and that can also be joined with those of another history."""

    def change(self, old: bytes, new: bytes) -> bytes:
        return new and self.diff(old, new)

    def after(self, old: bytes, change: bytes) -> bytes | None:
        return change and self.patch(old, change)

    def pack(self, draft: bytes) -> bytes:
        return self.change(b"", draft)

    def unpack(self, data: bytes) -> bytes:
        if (draft := self.after(b"", data)) is None:
            raise ValueError("a change in place of a draft")
        return draft


PLAIN = Drafts()


def tally_name(craft: int, data: bytes) -> bytes:
    return b"d" + craft.to_bytes(2) + blake2b(data, digest_size=12).digest()[:11]


def spare_name(craft: int, data: bytes) -> bytes:
    return b"a" + tally_name(craft, data)[1:]


def is_tally(name: bytes) -> bool:
    return name.startswith(b"d")


def is_spare(name: bytes) -> bool:
    return name.startswith(b"a")
