"""The commits that the ledger's database has yet to take, each in whole pages of a reused file.

    lap (8 bytes) | length | checksum | the records as MessagePack | zeros up to a page's end

A usual commit then writes one page, where SQLite writes four. The database names the current lap,
a random number, which tells its commits from those that earlier laps left behind. Records that
exceed two pages are deflated, since two of them hold the same batch.
"""

import errno
import os
import struct
import zlib
from collections.abc import Mapping
from pathlib import Path
from typing import NamedTuple

from msgspec import msgpack

from wakemap.node.storage import sectors
from wakemap.node.storage.sectors import PAGE
from wakemap.node.storage.stamps import Stamp

_MOST_BYTES = 16 << 20
"""It outlasts the batches between two checkpoints of a learner, which never reach the database."""
_LARGEST_COMMIT = 256 << 10
"""A larger one is such a checkpoint. It would be written twice."""
_DEFLATED = b"x"
"""How zlib's output begins, and no map of MessagePack."""
_HEAD = struct.Struct("<8sII")


class Commits(NamedTuple):
    records: dict[str, bytes]
    """Of a lap's commits, up to the first that cannot be read."""
    are_all: bool


class Journal:
    def __init__(self, path: Path) -> None:
        self._file = open(os.open(path, os.O_RDWR | os.O_CREAT, 0o600), "r+b", 0)  # noqa: SIM115
        self.path, self.close = path, self._file.close
        self.stamp = Stamp(path, self._file.fileno())
        self._lap, self._end = b"", 0

    def begin(self, lap: bytes) -> None:
        """Without a lap it takes no commit."""
        self._lap, self._end = lap, 0
        # The cache holds earlier laps in blocks of several pages, each of which is dirtied whole.
        sectors.forget(self._file.fileno())

    def read(self, lap: bytes) -> Commits:
        """Only a lap's last commit may be torn: each waits for the one before."""
        data, bad = sectors.read(self._file.fileno(), self.path.parent)
        records: dict[str, bytes] = {}
        self.begin(lap)
        next_size = PAGE
        for at in range(0, len(data) - _HEAD.size, PAGE):
            its_lap, length, checksum = _HEAD.unpack_from(data, at)
            if its_lap != lap:
                continue
            if at != self._end:
                return Commits(records, are_all=False)
            content = data[at + _HEAD.size : at + _HEAD.size + length]
            if length and zlib.crc32(content) == checksum:
                content = zlib.decompress(content) if content.startswith(_DEFLATED) else content
                records |= msgpack.decode(content, type=dict[str, bytes])
                self._end += _padded(length)
            else:
                next_size = _padded(length)
        return Commits(records, not (lap and any(at < self._end + next_size for at in bad)))

    def append(self, records: Mapping[str, bytes]) -> bool:
        """Returns after the fsync, or False if the database must take them."""
        content = msgpack.encode(records)
        if 2 * PAGE < _padded(len(content)) <= _LARGEST_COMMIT:
            content = zlib.compress(content, 1)
        size = _padded(len(content))
        if not self._lap or size > min(_LARGEST_COMMIT, _MOST_BYTES - self._end):
            return False
        head = _HEAD.pack(self._lap, len(content), zlib.crc32(content))
        if os.pwrite(self._file.fileno(), (head + content).ljust(size, b"\0"), self._end) < size:
            raise OSError(errno.ENOSPC, "the disk is full")
        os.fdatasync(self._file.fileno())
        self._end += size
        return True


def _padded(length: int) -> int:
    return -(-(_HEAD.size + length) // PAGE) * PAGE
