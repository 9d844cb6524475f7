"""Keeps the roster a second time, apart from the craft's data and bundle.

A restore of those must not let a stolen craft or a dropped key back in, nor undo a discard. A boot
takes nothing else from this copy, since all else in a roster belongs with the data of its time.

A second file says whether this machine has known of all discards, and when it heard of the last.
It also says how many members the fleet has had, so that a roll call leaves none out.
"""

import asyncio
import errno
import logging
import os
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from msgspec import DecodeError, msgpack

from wakemap import credentials, rivals
from wakemap.credentials import Bundle
from wakemap.errors import WakemapError
from wakemap.node.writing.generations import Hearing
from wakemap.replication import SignedRoster
from wakemap.roster import Roster

log = logging.getLogger(__name__)

IMAGE = "restored.image"
"""Marks a data folder that may have been put back together with all of its machine."""


class _Memory(NamedTuple):
    may_have_forgotten: bool | None
    hearing: Hearing
    listed: int = 0


class Revocations:
    def __init__(self, bundle: Bundle) -> None:
        self._bundle = bundle
        self._kept: Roster | None = None
        self._writing, self._has_warned = asyncio.Lock(), False
        self.may_have_forgotten: bool | None = None
        """A discard. None if this machine has not run the craft."""
        self.hearing, self.listed = Hearing(), len(bundle.open_roster(bundle.roster).names)
        try:
            self._path = credentials.state_folder() / f"revoked/{bundle.fleet}-{bundle.craft}"
            credentials.make_private_folder(self._path.parent)
            if not os.access(self._path.parent, os.R_OK | os.W_OK | os.X_OK):
                raise OSError(errno.EACCES, "it is not writable", str(self._path.parent))
            self._memory_path = Path(f"{self._path}.discards")
            if not self._memory_path.exists():  # Only a write shows that the disk takes one.
                credentials.write_private(self._memory_path, self._memory())
        except (OSError, RuntimeError) as error:
            raise WakemapError(
                "a craft must remember stolen craft, dropped keys and discards through a restore,"
                f" and this one cannot ({error}). Set XDG_STATE_HOME to a writable folder outside"
                " its data folder"
            ) from error
        with suppress(OSError, DecodeError):
            memory = msgpack.decode(self._memory_path.read_bytes(), type=_Memory)
            self.may_have_forgotten, self.hearing, self.listed = memory
        self._kept_memory = self._memory()

    def _memory(self) -> bytes:
        return msgpack.encode((self.may_have_forgotten, self.hearing, self.listed))

    def heed_mark(self, data: Path) -> None:
        """An image has put this machine's memory back too."""
        if (data / IMAGE).exists():
            self._replace_mark(data, may_have_forgotten=True)

    def trust_bundle(self, data: Path) -> None:
        """For one that the fleet's folder has just written, so that it has every discard."""
        self.listed = 0
        self._replace_mark(data, may_have_forgotten=False)

    def _replace_mark(self, data: Path, may_have_forgotten: bool) -> None:
        self.may_have_forgotten = may_have_forgotten
        with suppress(OSError):  # The craft is then in doubt, and names the command that ends it.
            if (memory := self._memory()) != self._kept_memory:
                credentials.write_private(self._memory_path, memory)
                self._kept_memory = memory
            (data / IMAGE).unlink(missing_ok=True)

    def with_bundle(self) -> bytes:
        """The roster to start from."""
        own = self._bundle.labelled_roster
        try:
            with suppress(FileNotFoundError):
                kept = rivals.revoking(self._path.read_bytes())
                return self._bundle.join_rosters(own, *kept).signed
        except (OSError, ValueError) as error:
            log.warning("ignoring %s: %s", self._path, error)
        return own

    async def follow(
        self, held: Callable[[], SignedRoster], news: asyncio.Event, retry_s: float = 2.0
    ) -> None:
        """Keeps each new roster, and tries again after a failure."""
        while True:
            news.clear()
            await self.keep_aside(held)
            is_due = self._is_news(held()) or self.may_have_forgotten
            with suppress(TimeoutError):
                async with asyncio.timeout(retry_s if is_due else None):
                    await news.wait()

    async def keep_aside(self, held: Callable[[], SignedRoster]) -> bool:
        """Whether it has. In a thread, since a disk that hangs must not stop the craft."""

        async def write() -> bool:
            async with self._writing:
                return await asyncio.to_thread(self.keep, held())

        return not self._is_news(held()) or await asyncio.shield(write())

    def _is_news(self, held: SignedRoster) -> bool:
        self.listed = max(self.listed, len(held.roster.names))
        return self._has_revoked(held) or self._memory() != self._kept_memory

    def _has_revoked(self, held: SignedRoster) -> bool:
        revoked = held.roster.revocations()
        has_any = revoked.stolen or revoked.dropped_keys or revoked.revoked_before_ms
        return bool(has_any or revoked.discards) and revoked != self._kept

    def keep(self, held: SignedRoster) -> bool:
        try:
            credentials.make_private_folder(self._path.parent)
            if self._has_revoked(held):
                credentials.write_private(self._path, held.signed)
                self._kept = held.roster.revocations()
            if (memory := self._memory()) != self._kept_memory:
                credentials.write_private(self._memory_path, memory)
                self._kept_memory = memory
        except OSError as error:
            if not self._has_warned:
                log.warning("a restore would forget what is revoked; trying again: %s", error)
            self._has_warned = True
            return False
        return True
