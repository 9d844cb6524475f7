"""The rows that each running feeder of one ledger is sending now, and that have no receipt yet.

Another that has any of them waits, and then finds their receipts. It skips nothing for a claim,
which ends with its process. Each writes its own before it reads the others', so of two at once at
least one waits. Two live pipes share their water out instead.
"""

import fcntl
import os
import secrets
from contextlib import ExitStack, suppress
from pathlib import Path

import numpy as np

from wakemap.client import Unavailable
from wakemap.readers._mixing import Keys

_TRIES = 10


class Claim:
    """A disk that fails leaves the rows unclaimed."""

    def __init__(self, folder: Path, fleet_id: str) -> None:
        self._folder, self._kind = folder, f"sending-{fleet_id}"
        self._path = folder / f"{self._kind}.{secrets.token_hex(8)}.claim"
        self._held, self._written = ExitStack(), b""

    def hold(self, names: list[Keys], is_live: bool = False) -> None:
        data = np.concatenate([np.array([is_live], "<u8"), *names]).tobytes()
        if not any(map(len, names)):
            self.close()
        elif data != self._written:
            with suppress(OSError), ExitStack() as held:
                file = held.enter_context((draft := self._path.with_suffix(".draft")).open("wb"))
                fcntl.flock(file, fcntl.LOCK_EX)
                file.write(data)
                file.flush()
                draft.replace(self._path)
                self._held.close()
                self._held, self._written = held.pop_all(), data

    def check(self, names: Keys, is_live: bool = False) -> None:
        """Raises `Unavailable` if another feeder is sending any of these."""
        for path in {*self._folder.glob(f"{self._kind}.*.claim")} - {self._path}:
            other = _read(path)
            if not (is_live and other[:1].any()) and np.isin(names, other[1:]).any():
                raise Unavailable("another `wakemap feed` is sending the same rows")

    def close(self) -> None:
        with self._held, suppress(OSError):
            if self._written:
                self._written = b""
                self._path.unlink()


def _read(path: Path) -> Keys:
    with suppress(OSError):
        for _ in range(_TRIES):
            with path.open("rb") as file:
                try:
                    fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
                except BlockingIOError:
                    return np.frombuffer(file.read(), "<u8")
                if os.fstat(file.fileno()).st_nlink:  # It has not just been replaced.
                    path.unlink()
    return np.zeros(0, np.uint64)
