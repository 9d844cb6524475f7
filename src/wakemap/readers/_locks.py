"""Locks among all accounts of this machine, which end with their process."""

import socket
from contextlib import suppress
from pathlib import Path

from wakemap.readers.reports import track_number

ANY = "*"


def take(subject: object, address: str) -> socket.socket | None:
    """None if another process holds it. An address of `ANY` stands for every other."""
    prefix, lock = f"wakemap-feed-{track_number(str(subject))}-", socket.socket(socket.AF_UNIX)
    with suppress(OSError):
        lock.bind(f"\0{prefix}{address if address == ANY else track_number(address)}")
        lines = Path("/proc/net/unix").read_text(errors="replace").splitlines()
        held = [line.rpartition(prefix)[2] for line in lines if f"@{prefix}" in line]
        if len(held) == 1 or ANY not in held:
            return lock
    lock.close()
    return None
