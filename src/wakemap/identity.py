"""Tells a file from any copy of it. `chown`, `chmod` and a move in its file system keep it."""

import ctypes
import fcntl
import os
import struct
from pathlib import Path
from typing import NamedTuple

_FS_IOC_GETVERSION = 0x80007601 | struct.calcsize("l") << 16
_BTRFS_IOC_INO_LOOKUP, _BTRFS_ROOT = 0xD0009412, struct.pack("QQ4080x", 0, 256)
_AT_EMPTY_PATH, _STATX_BTIME, _STATX_BYTES, _BTIME_AT = 0x1000, 0x800, 256, 80
_statx = getattr(ctypes.CDLL(None), "statx", None)


class Identity(NamedTuple):
    """Each is 0 where the file system has none. FAT invents inode numbers, so they are no use."""

    generation: int
    subvolume: int
    """A snapshot on btrfs keeps all else."""
    born_ns: int
    written_ns: int

    @classmethod
    def of(cls, path: Path) -> "Identity":
        fd = os.open(path, os.O_RDONLY)
        try:
            generation = _ask(fd, _FS_IOC_GETVERSION, bytes(8))
            subvolume = _ask(fd, _BTRFS_IOC_INO_LOOKUP, _BTRFS_ROOT)
            return cls(generation, subvolume, born_ns(fd), os.fstat(fd).st_mtime_ns)
        finally:
            os.close(fd)

    def is_still(self, was: "Identity") -> bool:
        """FAT rounds a time down once the file has left the cache."""
        no_younger = self.born_ns <= was.born_ns and self.written_ns <= was.written_ns
        return no_younger and (self.generation, self.subvolume) == (was.generation, was.subvolume)


def _ask(fd: int, request: int, argument: bytes) -> int:
    try:
        fcntl.ioctl(fd, request, answer := bytearray(argument))
    except OSError:
        return 0
    return int.from_bytes(answer[:8], "little")


def born_ns(fd: int) -> int:
    answer = ctypes.create_string_buffer(_STATX_BYTES)
    if not _statx or _statx(fd, b"", _AT_EMPTY_PATH, _STATX_BTIME, answer):
        return 0
    seconds, nanoseconds = struct.unpack_from("qI", answer, _BTIME_AT)
    return seconds * 10**9 + nanoseconds if struct.unpack_from("I", answer)[0] & _STATX_BTIME else 0
