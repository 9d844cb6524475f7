"""What earlier releases left in a data folder, apart from the core's own records."""

from collections.abc import Callable, Mapping
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from msgspec import msgpack

PLACE_RECORDS = "place", "place/turn", "place/running"
"""By these and its `place_files`, release 0.6.0 told a copy."""
_SAVED = "ledger.saved-"


class File(NamedTuple):
    inode: int
    born_ns: int
    written_ns: int


def retained_rows(records: Mapping[str, bytes]) -> set[str]:
    """Releases 0.5.0 and 0.6.0 kept them for a late discard."""
    return {key for key in records if key.startswith("retained/")}


def place_files(folder: Path) -> list[Path]:
    return [*folder.glob("ledger.place-*"), *folder.glob(f"{_SAVED}*")]


def ledger_files(folder: Path, born_ns: Callable[[int], int]) -> dict[str, File]:
    found = {}
    for path in folder.glob("ledger.*"):
        with suppress(OSError), open(path, "rb") as file:  # The store says what is wrong.
            stat = path.stat()
            found[path.name] = File(stat.st_ino, born_ns(file.fileno()), stat.st_mtime_ns)
    return found


def is_copy(found: Mapping[str, File], records: Mapping[str, bytes], was_bound: bool) -> bool:
    """Of a ledger that names no canary. One with a single record is new, and may be copied."""
    if record := records.get("place"):
        turns = (int(name.removeprefix(_SAVED)) for name in found if name.startswith(_SAVED))
        return max(turns, default=0) > int(records.get("place/turn", 0)) or any(
            name not in found or found[name].inode != inode or found[name].born_ns > born_ns
            for name, (inode, born_ns, *_) in msgpack.decode(record).items()
        )
    data = [its for name, its in found.items() if name.startswith(("ledger.db", "ledger.recent"))]
    kept_its_times = all(file.written_ns < file.born_ns for file in data)
    return was_bound or (len(records) > 1 and kept_its_times)
