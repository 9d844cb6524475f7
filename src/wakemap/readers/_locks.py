"""Locks among all accounts of this machine, which end with their process."""

import re
import socket
from contextlib import suppress
from pathlib import Path

from wakemap.readers.reports import track_number

ANY = "*"


def take(subject: object, *scope: str) -> socket.socket | None:
    """None if another holds it. A part of the `scope` that is `ANY` stands for every other."""
    prefix, lock = f"wakemap-feed-{track_number(str(subject))}-", socket.socket(socket.AF_UNIX)
    own = [part if part == ANY else str(track_number(part)) for part in scope]
    alike = "-".join(r"[^-\s]+" if part == ANY else rf"(?:{part}|\*)" for part in own)
    with suppress(OSError):
        lock.bind(f"\0{prefix}{'-'.join(own)}")
        held = Path("/proc/net/unix").read_text(errors="replace")
        if len(re.findall(f"@{prefix}{alike}$", held, re.MULTILINE)) <= 1:
            return lock
    lock.close()
    return None
