"""Tells the fleet's folder from a restored copy, by an empty file that each save makes anew."""

from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from wakemap.admin.fleet_file import Secrets
from wakemap.credentials import write_private
from wakemap.identity import Identity

_NAMES = "stamp", "stamp.other"
"""In turn, so that a save which is cut short leaves the one that `fleet.json` names."""


def own(folder: Path, held: Secrets) -> Path | None:
    """None in a copy. Release 0.9.0, and some file systems, have only the time of a change."""
    for stamp in filter(Path.exists, map(folder.joinpath, _NAMES)):
        was = held.stamp
        is_same = (was.generation or was.born_ns) and Identity.of(stamp).is_still(was)
        if is_same or stamp.stat().st_ctime_ns == held.stamp_ns:
            return stamp
    return None


@contextmanager
def renewing(folder: Path, held: Secrets) -> Iterator[None]:
    """Around the writing of `held`."""
    last = own(folder, held)
    new, old = sorted(map(folder.joinpath, _NAMES), key=lambda stamp: stamp == last)
    write_private(new, b"")
    held.stamp, held.stamp_ns = Identity.of(new), new.stat().st_ctime_ns
    yield
    old.unlink(missing_ok=True)
