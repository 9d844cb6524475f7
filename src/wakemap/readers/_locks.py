"""Locks among all accounts of this machine, which end with their process."""

import re
import socket
from contextlib import suppress
from pathlib import Path

from wakemap.readers.reports import track_number

ANY = "*"


def take(subject: object, *scope: str) -> socket.socket | None:
    """None if another holds it. A part of the `scope` that is `ANY` stands for every other."""
    lock = socket.socket(socket.AF_UNIX)
    with suppress(OSError):
        lock.bind("\0" + "-".join(_parts(subject, *scope)))
        if len(holders(subject, *scope)) <= 1:
            return lock
    lock.close()
    return None


def holders(subject: object, *scope: str) -> list[str]:
    """The last part of each one's scope, as its `track_number` or as `ANY`."""
    parts = (r"([^-\s]+)" if it == ANY else rf"({it}|\*)" for it in _parts(subject, *scope))
    held = Path("/proc/net/unix").read_text(errors="replace")
    return [found[-1] for found in re.findall(f"@{'-'.join(parts)}$", held, re.MULTILINE)]


def _parts(subject: object, *scope: str) -> list[str]:
    numbers = (part if part == ANY else str(track_number(part)) for part in (str(subject), *scope))
    return ["wakemap-feed", *numbers]
