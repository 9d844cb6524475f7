"""Tells a craft's own data folder from a copy of it, which may be old.

Each commit names one empty file of the folder, its *canary*, by what copying a file cannot keep.
The canary of the commit before is then replaced. So a copy lacks its canary, or has another file
in its place, however it was put back. `chown`, `chmod` and a move within the file system change no
canary. They are made well ahead, in a ring, so that a power cut takes none that is named. Nor does
it bring one back from before a batch that was called saved.

A rollback that brings the canary back too leaves nothing to tell: an image of the device, for one.
Whoever makes one adds the file `restored`.
"""

import logging
from collections.abc import Mapping
from contextlib import suppress
from pathlib import Path

from msgspec import msgpack

from wakemap.credentials import sync, write_private
from wakemap.identity import Identity, born_ns
from wakemap.node.storage import migrate
from wakemap.node.storage.store import RESTORED, Store

_RECORD = "place/canary"
_RING = 64
_SAVED = "saved/"
"""Begins the records after which a batch is called saved."""
_BOUND = "ledger.placed"
"""The ledger has named a canary, so one that names none is older than its folder."""

log = logging.getLogger(__name__)


class PlacedStore(Store):
    """The first commit must record any doubt, since the folder is its own from then on."""

    def __init__(self, folder: Path, holder: str) -> None:
        self._found = migrate.ledger_files(folder, born_ns)  # Opening makes the missing ones.
        self._turn, self._bound, self.is_copy = 0, False, False
        self._canaries = [folder / f"ledger.canary-{place}" for place in range(_RING)]
        super().__init__(folder, holder)
        self._replace(range(self._turn + 1, self._turn + _RING), durably=True)

    def _migrate(self) -> None:
        """It judges the folder first, since a migration wipes out the signs of an old copy."""
        folder = self._folder
        if record := self.records.get(_RECORD):
            self._turn, was = msgpack.decode(record, type=tuple[int, Identity])
            now = self._identity(self._turn)
            self.is_copy = not (now and now.is_still(was))
        elif migrate.is_copy(self._found, self.records, (folder / _BOUND).exists()):
            write_private(folder / RESTORED, b"")
        self.is_copy |= (folder / RESTORED).exists()
        if self.is_copy:
            log.warning("its data is a copy, which may be old; catching up from the fleet")
        super()._migrate()

    def _canary(self, turn: int) -> Path:
        return self._canaries[turn % _RING]

    def _identity(self, turn: int) -> Identity | None:
        try:
            return Identity.of(self._canary(turn))
        except OSError:
            return None

    def _replace(self, turns: range, durably: bool) -> None:
        with suppress(OSError):  # A full disk takes none, and `commit` then keeps the last.
            for canary in map(self._canary, turns):
                canary.unlink(missing_ok=True)
                canary.touch(0o600, exist_ok=False)
            if durably:
                sync(self._folder)

    def commit(self, records: Mapping[str, bytes]) -> None:
        last = self._turn
        if (identity := self._identity(turn := last + 1)) is None:
            self._replace(range(turn, last + _RING), durably=True)
            return super().commit(records)
        outdated = {} if self._bound else dict.fromkeys(migrate.PLACE_RECORDS, b"")
        super().commit({**records, **outdated, _RECORD: msgpack.encode((turn, identity))})
        self._turn = turn
        confirms = any(key.startswith(_SAVED) for key in records)
        self._replace(range(last, turn), durably=confirms or turn % (_RING // 2) == 0)
        if not self._bound:
            self._bound = True
            with suppress(OSError):  # What stays is removed after the next boot.
                (self._folder / _BOUND).touch(0o600)
                for path in (self._folder / RESTORED, *migrate.outdated_files(self._folder)):
                    path.unlink(missing_ok=True)
