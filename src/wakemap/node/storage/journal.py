"""The commits that the ledger's database has yet to take, each in whole pages of a reused file.

    lap (8 bytes) | length | checksum | the records as MessagePack | zeros up to a page's end

A usual commit then writes one page, where SQLite writes four. The database names the current lap,
a random number, which tells its commits from those that earlier laps left behind. Records that
exceed two pages are deflated, since two of them hold the same batch.

Each commit builds on those before it, so one that is damaged would cost all the later ones. A
*twin* file therefore has the confirmed commits again, without the zeros. Nothing waits for its
fsync.
"""

import errno
import os
import struct
import zlib
from collections.abc import Mapping
from contextlib import ExitStack, suppress
from io import FileIO
from pathlib import Path
from typing import NamedTuple

from msgspec import msgpack

from wakemap.node.storage import sectors
from wakemap.node.storage.sectors import PAGE
from wakemap.node.storage.stamps import Stamp

JOURNAL_BYTES = 16 << 20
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
    are_mended: bool
    """Only the twin had some of them."""


class Journal:
    def __init__(self, path: Path, most_bytes: int = JOURNAL_BYTES) -> None:
        self._most_bytes = most_bytes
        with ExitStack() as opened:
            self._file = opened.enter_context(_open(path))
            self._twin = opened.enter_context(_open(path.with_name(f"{path.name}-twin")))
            self.path, self.stamp = path, Stamp(path, self._file.fileno())
            self.close = opened.pop_all().close
        self._lap, self._end, self._twin_end = b"", 0, 0

    def begin(self, lap: bytes) -> None:
        """Without a lap it takes no commit."""
        self._lap, self._end, self._twin_end = lap, 0, 0
        # The cache holds earlier laps in blocks of several pages, each of which is dirtied whole.
        sectors.forget(self._file.fileno())

    def read(self, lap: bytes | None) -> Commits:
        """Only a lap's last commit may be torn: each waits for the one before.

        None stands for whichever lap used this file last.
        """
        data, bad = sectors.read(self._file.fileno(), self.path.parent)
        self.stamp.note_own_read()
        twin, commits, are_mended = b"", list[bytes](), False
        with suppress(OSError):
            twin = os.pread(self._twin.fileno(), self._most_bytes, 0)
        if lap is None:
            lap = (_commit_at(data, 0, data[:8]) or _commit_at(twin, 0, twin[:8]))[:8]
        self.begin(lap)
        while True:
            own, copy = _commit_at(data, self._end, lap), _commit_at(twin, self._twin_end, lap)
            if not (commit := own or copy):
                break
            if copy and copy != commit:  # It is of another copy of the folder.
                twin = b""
                self._twin.truncate(self._twin_end)
            commits.append(commit)
            are_mended |= not own
            self._pass(commit, is_in_twin=copy == commit)
        heads = {at: _HEAD.unpack_from(data, at) for at in range(0, len(data) - _HEAD.size, PAGE)}
        lengths = {at: length for at, (its_lap, length, _) in heads.items() if its_lap == lap}
        next_end = self._end + _padded(lengths.get(self._end, 0))
        has_more = max(lengths, default=0) > self._end
        may_have_more = bool(lap) and any(self._end <= at < next_end for at in bad)
        records = {key: value for commit in commits for key, value in _records(commit).items()}
        return Commits(records, not (has_more or may_have_more), are_mended)

    def append(self, records: Mapping[str, bytes]) -> bool:
        """Returns after the fsync, or False if the database must take them."""
        content = msgpack.encode(records)
        if 2 * PAGE < _padded(len(content)) <= _LARGEST_COMMIT:
            content = zlib.compress(content, 1)
        size = _padded(len(content))
        if not self._lap or size > min(_LARGEST_COMMIT, self._most_bytes - self._end):
            return False
        head = _HEAD.pack(self._lap, len(content), zlib.crc32(content))
        if os.pwrite(self._file.fileno(), (head + content).ljust(size, b"\0"), self._end) < size:
            raise OSError(errno.ENOSPC, "the disk is full")
        os.fdatasync(self._file.fileno())
        self._pass(head + content, is_in_twin=False)
        return True

    def _pass(self, commit: bytes, is_in_twin: bool) -> None:
        if not is_in_twin:
            with suppress(OSError):  # The next reading fills the gap.
                os.pwrite(self._twin.fileno(), commit, self._twin_end)
        self._end += _padded(len(commit) - _HEAD.size)
        self._twin_end += len(commit)


def _open(path: Path) -> FileIO:
    return FileIO(os.open(path, os.O_RDWR | os.O_CREAT, 0o600), "r+")


def _commit_at(data: bytes, at: int, lap: bytes) -> bytes:
    """With its head. It is empty unless a sound one of that lap begins there."""
    if at + _HEAD.size > len(data):
        return b""
    its_lap, length, checksum = _HEAD.unpack_from(data, at)
    commit = data[at : at + _HEAD.size + length] if length and its_lap == lap else b""
    return commit if zlib.crc32(commit[_HEAD.size :]) == checksum else b""


def _records(commit: bytes) -> dict[str, bytes]:
    content = commit[_HEAD.size :]
    content = zlib.decompress(content) if content.startswith(_DEFLATED) else content
    return msgpack.decode(content, type=dict[str, bytes])


def _padded(length: int) -> int:
    return -(-(_HEAD.size + length) // PAGE) * PAGE
