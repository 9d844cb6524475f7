"""A pipe's bytes on disk, from the moment that they leave the pipe until their rows are elsewhere.

A spool is a folder, which one process has to itself. A live pipe's lasts, as its text's record.
Offsets count from its first byte. Of what is decoded it keeps only the first block, the last few,
and a hash of each other one.
"""

import fcntl
import os
import secrets
import shutil
import time
from collections.abc import Iterator
from contextlib import suppress
from hashlib import blake2b
from pathlib import Path
from typing import Self

import msgspec
import numpy as np

from wakemap.credentials import write_private
from wakemap.identity import Identity
from wakemap.readers._mixing import Keys

BLOCK_BYTES = 4096
_LONGEST_LINE = 1 << 14


def hashed(block: bytes) -> bytes:
    return blake2b(block, digest_size=8).digest()


class State(msgspec.Struct):
    pipe: str
    """Its path, or nothing if it has none."""
    apis: list[str]
    options: str = ""
    """Stands for those by which it is read."""
    order: int = 0
    """A later spool of the same folder has a greater one."""
    is_live: bool = False
    is_recording: bool = False
    """Whether any of it may have gone through the ledger."""
    has_ended: bool = False
    saved: int = 0
    """So many bytes of a recording are saved."""
    refused: int = 0
    """So many, before its live part, are not, and were moved to a file."""
    fleet: str = ""
    head: bytes = b""
    """The first lines of a live table."""
    opening: bytes = b""
    """Its first block, once the file lacks that."""
    given: int = 0
    """Its size when its pipe ended in the middle of a line, and that was taken for a row."""
    before: int = 0
    """Release 0.9.0 kept only the number of the same text's bytes that came before its first."""
    appending: tuple[str, int] | None = None
    """The spool whose bytes it is taking, and the length of its own file before them."""
    mark: Identity | None = None
    """Of an empty file in its folder."""


class Spool:
    def __init__(self, folder: Path, state: State | None = None) -> None:
        """With a `state` it is new. Raises `BlockingIOError` if another process has it."""
        self.folder, self._lock = folder, os.open(folder, os.O_RDONLY)
        try:
            fcntl.flock(self._lock, fcntl.LOCK_EX | fcntl.LOCK_NB * (state is None))
            self.state = state or msgspec.json.decode((folder / "state").read_bytes(), type=State)
            self.base = max((int(path.stem) for path in folder.glob("*.raw")), default=0)
            self._file = os.open(self.path, os.O_RDWR | os.O_CREAT, 0o600)
        except BaseException:
            os.close(self._lock)
            raise
        if (other := self.state.appending) and (folder.with_name(other[0]) / "state").exists():
            os.ftruncate(self._file, other[1])
        if _decoded(folder) > self.size:  # After a power cut, or damage.
            write_private(folder / "decoded", self.size.to_bytes(8))
        self.written_t = os.fstat(self._file).st_mtime
        self.arrivals = [(self.size, time.monotonic() - max(time.time() - self.written_t, 0))]
        """Its size at times, by `time.monotonic()`, while it was not being decoded."""
        os.lseek(self._file, 0, os.SEEK_END)
        if state:
            (folder / "mark").touch(0o600)
            self.note(mark=Identity.of(folder / "mark"))

    @classmethod
    def new(cls, state_dir: Path, state: State) -> Self:
        state_dir.mkdir(0o700, parents=True, exist_ok=True)
        for path in state_dir.glob("pipe-*/state"):
            with suppress(OSError, msgspec.DecodeError):
                other = msgspec.json.decode(path.read_bytes(), type=State)
                state.order = max(state.order, other.order)
        state.order += 1
        (folder := state_dir / f"pipe-{secrets.token_hex(8)}").mkdir(0o700)
        return cls(folder, state)

    @classmethod
    def ended(cls, state_dir: Path) -> list[Self]:
        """Those that no feeder has, oldest first."""
        found = []
        for folder in state_dir.glob("pipe-*"):
            with suppress(OSError, msgspec.DecodeError):
                found.append(cls(folder))
        return sorted(found, key=lambda spool: (spool.state.order, spool.written_t))

    @property
    def path(self) -> Path:
        return self.folder / f"{self.base}.raw"

    @property
    def size(self) -> int:
        return self.base + self.kept_bytes

    @property
    def kept_bytes(self) -> int:
        return os.fstat(self._file).st_size

    @property
    def decoded(self) -> int:
        """The rows of so many bytes have been put into a backlog."""
        return min(max(_decoded(self.folder), self.base), self.size)

    @property
    def is_copy(self) -> bool:
        """Its feeder may then have read on since."""
        with suppress(FileNotFoundError):
            return not (
                self.state.mark and Identity.of(self.folder / "mark").is_still(self.state.mark)
            )
        return True

    @property
    def is_open(self) -> bool:
        return self._file >= 0

    def fileno(self) -> int:
        return self._file

    def note(self, **fields: object) -> None:
        self.state = msgspec.structs.replace(self.state, **fields)
        write_private(self.folder / "state", msgspec.json.encode(self.state))

    def read(self, start: int, end: int) -> bytes:
        start = max(start, self.base)
        return os.pread(self._file, max(end - start, 0), start - self.base)

    def parts(self, start: int, end: int, size: int = 1 << 16) -> Iterator[bytes]:
        return (self.read(at, min(at + size, end)) for at in range(start, end, size))

    def line_start(self, offset: int) -> int:
        """MAVLink has no lines, and may be cut anywhere."""
        lead = self.read(offset - _LONGEST_LINE, offset)
        line_end = max(lead.rfind(b"\n"), lead.rfind(b"\r"))
        return offset - len(lead) + line_end + 1 if line_end >= 0 else offset

    def hashes(self) -> Keys:
        """Of the blocks that the file lacks. One that release 0.9.0 let go of has 0."""
        with suppress(FileNotFoundError):
            return np.fromfile(self.folder / "hashes", "<u8")
        return np.zeros(0, "<u8")

    def append(self, other: "Spool", start: int = 0, given: int = 0) -> None:
        """Moves the other's bytes here, from that offset on. So many of them are not to be decoded.
        After a kill half way, opening this spool undoes that."""
        size = self.size
        self.note(appending=(other.folder.name, self.kept_bytes))
        with open(self._file, "ab", closefd=False) as file:
            file.writelines(other.parts(start, other.size))
        os.fsync(self._file)
        self.arrivals += [(size + max(end - start, 0), at_s) for end, at_s in other.arrivals]
        note_decoded(self.folder, given and size + given)
        other.delete()
        self.note(appending=None, has_ended=other.state.has_ended, options=other.state.options)

    def copy(self, end: int, path: Path) -> Path:
        with path.open("wb") as file:
            file.writelines(self.parts(0, end))
            file.flush()
            os.fsync(file)
        return path

    def shorten(self) -> None:
        """Lets go of what is decoded, but for its tail."""
        if (base := (self.decoded // BLOCK_BYTES - 3) * BLOCK_BYTES) > self.base:
            first = -(-self.base // BLOCK_BYTES)
            with open(os.open(self.folder / "hashes", os.O_RDWR | os.O_CREAT, 0o600), "r+b") as its:
                its.seek(8 * first)
                its.writelines(map(hashed, self.parts(first * BLOCK_BYTES, base, BLOCK_BYTES)))
                its.flush()
                os.fsync(its)
            if not self.base:
                self.note(opening=self.read(0, BLOCK_BYTES))
            old, file = self.path, self._file
            write_private(self.folder / f"{base}.raw", self.read(base, self.size))
            self.base, self._file = base, os.open(self.folder / f"{base}.raw", os.O_RDWR)
            os.lseek(self._file, 0, os.SEEK_END)
            os.close(file)
            old.unlink()

    def close(self) -> None:
        if self.is_open:
            os.close(self._file)
            os.close(self._lock)
            self._file = -1

    def delete(self) -> None:
        (self.folder / "state").unlink()
        shutil.rmtree(self.folder)
        self.close()


def note_decoded(folder: Path, offset: int, durably: bool = False) -> None:
    """By whoever has the backlog that took those rows. The spool may be another's, or gone."""
    path, flags = folder / "decoded", os.O_RDWR | os.O_CREAT
    with suppress(FileNotFoundError), open(os.open(path, flags, 0o600), "r+b", 0) as file:
        if offset > int.from_bytes(file.read()):
            os.pwrite(file.fileno(), offset.to_bytes(8), 0)
        if durably:
            os.fsync(file)


def _decoded(folder: Path) -> int:
    with suppress(FileNotFoundError):
        return int.from_bytes((folder / "decoded").read_bytes())
    return 0
