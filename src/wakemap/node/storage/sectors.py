"""Reads what a file has on the disk itself, and tells a bad sector from a disk that is away.

The page cache is not believed: after a write has failed, Linux keeps its page there as if it were
on the disk. A page is bad only if it fails for some seconds, and once more after the disk has been
seen to work. On a disk that does not work, reading raises OSError, and condemns nothing.
"""

import os
import time
from pathlib import Path
from typing import NamedTuple

from wakemap.credentials import write_private

PAGE = 4096
_PAUSES_S = 0.0, 0.2, 0.8, 3.0


class Content(NamedTuple):
    data: bytes
    bad: list[int]
    """Where each page begins that cannot be read. It is zeros in `data`."""


def forget(descriptor: int) -> None:
    """Drops a file's clean pages from the cache."""
    os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)


def read(descriptor: int, folder: Path) -> Content:
    os.fsync(descriptor)  # What a killed craft wrote, or an operator copied, may be only cached.
    forget(descriptor)
    size = os.fstat(descriptor).st_size
    if (whole := _part(descriptor, 0, size)) is not None:
        return Content(whole, [])
    data = bytearray(size)

    def fails(at: int) -> bool:
        if (page := _part(descriptor, at, min(PAGE, size - at))) is not None:
            data[at : at + PAGE] = page
        return page is None

    bad = [*range(0, size, PAGE)]
    for pause_s in _PAUSES_S:
        time.sleep(pause_s)
        if not (bad := [*filter(fails, bad)]):
            return Content(bytes(data), [])
    _require_a_working_disk(folder)
    bad = [*filter(fails, bad)]
    return Content(bytes(data), bad)


def _part(descriptor: int, at: int, size: int) -> bytes | None:
    try:
        part = os.pread(descriptor, size, at)
    except OSError:
        return None
    return part if len(part) == size else None  # A read stops short before a bad sector.


def _require_a_working_disk(folder: Path) -> None:
    write_private(probe := folder / "ledger.probe", os.urandom(PAGE))
    with open(probe, "rb") as file:
        probe.unlink()
        forget(file.fileno())
        os.pread(file.fileno(), PAGE, 0)
