"""Mends a file's damaged pages, from a checksum of each and the XOR of every 32nd."""

import zlib
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from wakemap.node.storage.sectors import PAGE

_STRIPES = 32
"""So any 128 KiB in a row can be mended, and most sets of a few scattered pages."""


class Parity(NamedTuple):
    checksums: list[int]
    stripes: list[bytes]

    @classmethod
    def of(cls, data: bytes) -> "Parity":
        pages = _pages(data, len(data) // PAGE)
        stripes = range(min(_STRIPES, len(pages)))
        return cls(
            [zlib.crc32(page.data) for page in pages],
            [np.bitwise_xor.reduce(pages[first::_STRIPES]).tobytes() for first in stripes],
        )

    def mended(self, data: bytes) -> bytes | None:
        """The file as it was, or None if a stripe has lost two pages."""
        pages = _pages(data, len(self.checksums))
        bad = [at for at, its in enumerate(self.checksums) if zlib.crc32(pages[at].data) != its]
        if len({at % _STRIPES for at in bad}) < len(bad):
            return None
        for at in bad:
            pages[at] = np.frombuffer(self.stripes[at % _STRIPES], np.uint8)
            pages[at] = np.bitwise_xor.reduce(pages[at % _STRIPES :: _STRIPES])
        return pages.tobytes()


def _pages(data: bytes, count: int) -> NDArray[np.uint8]:
    whole = bytearray(data[: count * PAGE].ljust(count * PAGE, b"\0"))
    return np.frombuffer(whole, np.uint8).reshape(count, PAGE)
