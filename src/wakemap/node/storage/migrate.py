"""What earlier releases left in a data folder. The core brings its own records up to date."""

from collections.abc import Callable, Mapping
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from msgspec import msgpack

from wakemap import model
from wakemap.node.bodies import codec_of
from wakemap.replication import Whole
from wakemap.replication import migrate as core
from wakemap.roster import Roster

CHAINED = 6
"""The first format whose records and checkpoint the core reads as they are."""
PLACE_RECORDS = "place", "place/turn", "place/running"
"""By these and some empty files, release 0.6.0 told a copy."""
DEAD_RECORDS = "place/discard", "place/boots", "gaps"
"""By these, releases up to 0.8.0 dated a discard, and filled their shelf."""
_SAVED = "ledger.saved-"
_OUTDATED = "retained/", "marks/", "model/"


class File(NamedTuple):
    inode: int
    born_ns: int
    written_ns: int


def records(
    old: Mapping[str, bytes], format_: int, checkpoint: list[Whole], checkpoint_format: int
) -> dict[str, bytes]:
    """All of today's, which hold the checkpoint too. The learner goes on from its body."""
    if format_ == 1:
        old = core.records(old, _upgraded)
    kept = {key: its for key, its in old.items() if not key.startswith(_OUTDATED)}
    wholes = [core.whole(whole, _upgraded, checkpoint_format) for whole in checkpoint]
    return core.chained(kept, wholes, codec_of(_opens_no_roster))


def _upgraded(stored: bytes) -> bytes:
    return model.diff(b"", model.upgrade(stored))


def _opens_no_roster(signed: bytes) -> Roster:
    raise ValueError("a migration carries a roster over unread")


def outdated_files(folder: Path) -> list[Path]:
    patterns = "ledger.place-*", f"{_SAVED}*", "files.db*", "files.msgpack", "files.tried"
    return [path for pattern in patterns for path in folder.glob(pattern)]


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
