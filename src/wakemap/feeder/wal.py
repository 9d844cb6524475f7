"""Reads on past damage in a backlog's write-ahead log, which SQLite takes for the log's end.

A frame's checksum goes on from the one stored before it, so each can be checked by itself
(https://sqlite.org/fileformat2.html#walformat). A page whose last frame is lost stays as it was.
"""

import os
import sqlite3
import tempfile
from contextlib import closing, suppress
from pathlib import Path

import numpy as np

from wakemap.readers.reports import Mask

PAGE_BYTES = 512
_HEADER_BYTES = 32
_FRAME = np.dtype(
    [
        ("page", ">u4"),
        ("pages", ">u4"),
        ("salt", ">u8"),
        ("sum", ">u4", 2),
        ("data", f"V{PAGE_BYTES}"),
    ]
)
"""`pages` is 0 unless it ends a commit."""


def replay(path: Path, syncs: int, flag: Path) -> None:
    """If damage hides any of so many syncs, makes the file `flag`, and moves all that is sound into
    the database. A hole after the last sync is a power cut's, and is the end."""
    log = Path(f"{path}-wal")
    data = log.read_bytes() if log.exists() else b""
    if (count := (len(data) - _HEADER_BYTES) // _FRAME.itemsize) < 1:
        return
    frames = np.frombuffer(data, _FRAME, count, _HEADER_BYTES)
    if not (sound := _sound(data, frames)).any():
        return
    header = np.frombuffer(data, np.uint32, 6)[None]
    is_whole = _sums(header, np.zeros((1, 2))).astype(">u4").tobytes() == data[24:_HEADER_BYTES]
    image, commit, is_damaged = bytearray(path.read_bytes()), [], False
    for frame, is_sound in zip(frames.tolist(), sound, strict=True):
        if not is_sound:
            is_whole = False
            continue
        if not is_whole:
            if _syncs(image) >= syncs:
                break
            is_whole = is_damaged = True
        commit.append(frame)
        if size := frame[1] * PAGE_BYTES:
            image += bytes(max(size - len(image), 0))
            for page, *_, content in commit:
                image[(page - 1) * PAGE_BYTES : page * PAGE_BYTES] = content
            image[28:32], commit = frame[1].to_bytes(4), []
    if is_damaged:
        flag.touch()
        with (mended := path.with_suffix(".mended")).open("wb") as file:
            file.write(image)
            file.flush()
            os.fsync(file)
        mended.replace(path)
        log.unlink()


def _sound(data: bytes, frames: np.ndarray) -> Mask:
    """Frames of another salt are left from before the log began anew."""
    words = frames.view(np.uint32).reshape(len(frames), -1)
    before = np.r_[np.frombuffer(data, ">u4", 2, 24)[None], frames["sum"][:-1]]
    sound: Mask = (_sums(np.c_[words[:, :2], words[:, 6:]], before) == frames["sum"]).all(axis=1)
    sound &= frames["page"] > 0
    first = np.r_[np.frombuffer(data, ">u8", 1, 16), frames["salt"][sound][:2]]
    return np.logical_and(sound, frames["salt"] == np.sort(first)[len(first) // 2])


def _sums(words: np.ndarray, before: np.ndarray) -> np.ndarray:
    a, b = before.astype(np.uint32).T
    for even, odd in zip(words.T[::2], words.T[1::2], strict=True):
        a = a + even + b
        b = b + odd + a
    return np.column_stack([a, b])


def _syncs(image: bytearray) -> int:
    with tempfile.NamedTemporaryFile() as copy, suppress(sqlite3.Error, TypeError):
        copy.write(image[:18] + b"\1\1" + image[20:])  # As one without a log.
        copy.flush()
        with closing(sqlite3.connect(copy.name)) as db:
            return int(db.execute("SELECT count FROM syncs").fetchone()[0])
    return -1
