"""Locks among all accounts of this machine, which end with their process."""

import re
import socket
from contextlib import suppress
from pathlib import Path

from wakemap.readers.reports import track_number

ANY = "*"


def take(subject: object, *scope: str) -> socket.socket | None:
    """None if another holds it for the same `scope`."""
    lock = socket.socket(socket.AF_UNIX)
    with suppress(OSError):
        lock.bind(f"\0{_prefix(subject)}{'-'.join(str(track_number(part)) for part in scope)}")
        return lock
    lock.close()
    return None


def scopes(subject: object) -> set[int]:
    """Those of one part for which it is held, each by its `track_number`."""
    held = Path("/proc/net/unix").read_text(errors="replace")
    return set(map(int, re.findall(rf"@{_prefix(subject)}(\d+)$", held, re.MULTILINE)))


def _prefix(subject: object) -> str:
    return f"wakemap-feed-{track_number(str(subject))}-"
