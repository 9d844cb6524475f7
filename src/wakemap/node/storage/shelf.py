"""The file of the core's shelf: old pages that it no longer holds in memory.

They are spare copies, and each is checked against its name when it is used. So nothing waits for
a write that fails, and a file that is damaged is begun anew. The core fetches what it then lacks.
"""

import logging
import shutil
import sqlite3
from collections.abc import Iterator, Mapping, Sequence
from contextlib import closing, contextmanager, suppress
from pathlib import Path
from threading import Lock

from wakemap.node.storage.database import Damaged, noticing_damage
from wakemap.replication import is_true_page

_NAME = "shelf.db"
_TABLE = "CREATE TABLE IF NOT EXISTS pages (name BLOB PRIMARY KEY, data BLOB NOT NULL)"
_RUN = """SELECT CAST(name AS BLOB), CAST(data AS BLOB) FROM pages
    WHERE name BETWEEN ? AND ? ORDER BY name DESC LIMIT ?"""
_CRAFT_BYTES = 3  # One craft's pages begin alike, and then sort by age.
_LEAST_FREE_BYTES = 128 << 20  # The ledger's journals may need so many.

log = logging.getLogger(__name__)


def _run(db: sqlite3.Connection, name: bytes, count: int) -> dict[bytes, bytes]:
    run = dict(db.execute(_RUN, (name[:_CRAFT_BYTES], name, count)))
    if not all(all(page) and is_true_page(*page) for page in run.items()):
        raise Damaged("a page does not match its name")
    return run if name in run else {}


class ShelfFile:
    """For any thread."""

    def __init__(self, folder: Path) -> None:
        self._path, self._lock = folder / _NAME, Lock()
        self._has_room, self._has_failed = True, False

    @property
    def takes_pages(self) -> bool:
        return self._has_room and not self._has_failed

    def put(self, pages: Mapping[bytes, bytes]) -> None:
        with self._trying():
            self._has_failed = True
            if self._has_room:
                self._path.touch(0o600)
                with closing(sqlite3.connect(self._path)) as db, db:
                    db.execute(_TABLE)
                    db.executemany("REPLACE INTO pages VALUES (?, ?)", pages.items())
                    if not all(_run(db, name, 1) for name in pages):
                        raise Damaged("it does not find a page that it has taken")
            self._has_failed = False

    def recall(self, names: Sequence[bytes], count: int) -> dict[bytes, bytes]:
        found: dict[bytes, bytes] = {}
        with self._trying():
            if self._path.exists():
                with closing(sqlite3.connect(self._path)) as db:
                    for name in names:
                        found |= _run(db, name, count)
        return found

    @contextmanager
    def _trying(self) -> Iterator[None]:
        with self._lock:
            try:
                self._has_room = shutil.disk_usage(self._path.parent).free > _LEAST_FREE_BYTES
                with noticing_damage():
                    yield
            except (OSError, sqlite3.Error) as error:
                log.warning("cannot use %s (%s); other craft have its pages", _NAME, error)
            except Damaged as damage:
                log.error("%s is damaged (%s); fetching its pages again", _NAME, damage)
                with suppress(OSError):  # A bad sector must not be handed out again.
                    self._path.replace(self._path.with_suffix(".damaged"))
                    self._has_failed = False
