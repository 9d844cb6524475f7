"""What a live source has given, in files that are only appended to.

An entry is written as soon as it is heard, so it outlasts a kill. It outlasts a power cut once it
is synced. A commit for each report would wear out a card.
"""

import os
import struct
import zlib
from collections.abc import Iterator
from itertools import takewhile
from pathlib import Path
from typing import Any

import msgspec

from wakemap.feeder.ages import Stamp
from wakemap.feeder.parcel import encoded

Place = tuple[int, int]
"""A file's number, and an offset in it."""
_HEAD = struct.Struct("<2I")
_FILE_BYTES = 1 << 18


class Entry(msgspec.Struct, array_like=True):
    """Rows as they were heard, if any, and how the source fared then."""

    heard: Stamp
    rows: list[tuple[Any, ...]] = []
    position: tuple[float, float] | None = None
    """The craft's longitude and latitude, if it has a fix."""
    silent_s: float = 0.0
    """Since the source gave any line."""
    radar_runs: bool | None = False
    """None if another feed sends its targets."""


_decode = msgspec.msgpack.Decoder(Entry).decode


class Spool:
    """Only its first run appends to it. All calls block."""

    def __init__(self, beside: Path) -> None:
        self._beside = beside
        self._number = self._size = 0
        self._unsynced: set[int] = set()
        self._named = 0
        """Files below this number are in the folder for good."""

    def append(self, entry: Entry) -> None:
        if self._size >= _FILE_BYTES:
            self._number, self._size = self._number + 1, 0
        with self._path(self._number).open("ab") as file:
            data = encoded(entry)
            self._size += file.write(_HEAD.pack(len(data), zlib.crc32(data)) + data)
        if entry.rows:
            self._unsynced.add(self._number)

    def sync(self) -> None:
        while self._unsynced:
            try:
                _sync(self._path(number := self._unsynced.pop()))
            except FileNotFoundError:  # It has been dropped.
                continue
            if number >= self._named:
                _sync(self._beside.parent)
                self._named = number + 1

    def read(self, after: Place) -> Iterator[tuple[Entry, Place]]:
        """With the place after each. A power cut may have torn the end of any file."""
        for number in (number for number in self._numbers() if number >= after[0]):
            with self._path(number).open("rb") as file:
                file.seek(after[1] * (number == after[0]))
                while len(head := file.read(_HEAD.size)) == _HEAD.size:
                    size, check = _HEAD.unpack(head)
                    if not 0 < size < 1 << 26 or zlib.crc32(data := file.read(size)) != check:
                        break
                    yield _decode(data), (number, file.tell())

    def drop(self, before: Place = (1 << 62, 0)) -> None:
        for number in takewhile(before[0].__gt__, self._numbers()):
            self._path(number).unlink()

    def _numbers(self) -> list[int]:
        found = self._beside.parent.glob(f"{self._beside.stem}.*.heard")
        return sorted(int(path.suffixes[0][1:]) for path in found)

    def _path(self, number: int) -> Path:
        return self._beside.with_suffix(f".{number}.heard")


def _sync(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
