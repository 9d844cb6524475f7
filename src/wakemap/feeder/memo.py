"""What a live feed remembers from one run of its command to the next, and what its machine is."""

import socket
from contextlib import suppress
from pathlib import Path
from typing import Self

import msgspec
import psutil

from wakemap.credentials import write_private
from wakemap.feeder.ages import BOOT
from wakemap.feeder.next_calls import Calls
from wakemap.feeder.outbox import explained


class Memo(msgspec.Struct):
    fleet: str = ""
    """The one that it last met, by which two feeds of one radar know theirs."""
    name: str = ""
    """Of its sensors in its last run, whose water it need not wait for."""
    generation: str | None = None
    craft: tuple[int, str] | None = None
    """The latest that it knew, and the craft that it measured for with that one's generation. Both
    are for the rows that it hears before a craft has answered."""
    feeds: Calls = {}
    """One of each of its craft, on which a new backlog can name its claims."""

    @classmethod
    def read(cls, path: Path) -> Self:
        with suppress(OSError, msgspec.DecodeError):
            return msgspec.json.decode(path.read_bytes(), type=cls)
        return cls()

    def write(self, path: Path) -> None:
        with explained(path):
            write_private(path, msgspec.json.encode(self))


def machine() -> str:
    """Computers that are made from one image share their name and all their files, but neither a
    maker's hardware address nor a boot. Only the address outlasts a reboot."""
    listed = (its for many in psutil.net_if_addrs().values() for its in many)
    linked = (its.address for its in listed if its.family == psutil.AF_LINK)
    makers = {its for its in linked if len(its) == 17 and int(its[:8].replace(":", ""), 16)}
    makers = {its for its in makers if not int(its[:2], 16) & 2}
    return f"{socket.gethostname()} {sorted(makers) or BOOT}"
