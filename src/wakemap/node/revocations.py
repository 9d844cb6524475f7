"""Keeps the roster a second time, apart from the craft's data and bundle.

A restore of those must not let a stolen craft or a dropped key back in. A boot takes nothing else
from this copy, since all else in a roster belongs with the data of its time.
"""

import logging
from contextlib import suppress

from wakemap import credentials, rivals
from wakemap.credentials import Bundle
from wakemap.replication import SignedRoster
from wakemap.roster import Roster

log = logging.getLogger(__name__)


class Revocations:
    def __init__(self, bundle: Bundle) -> None:
        self._bundle = bundle
        self._kept: Roster | None = None
        self._name = f"revoked/{bundle.fleet}-{bundle.craft}"

    def with_bundle(self) -> bytes:
        """The roster to start from."""
        try:
            with suppress(FileNotFoundError, NotADirectoryError, PermissionError, RuntimeError):
                kept = (credentials.state_folder() / self._name).read_bytes()
                return self._bundle.join_rosters(self._bundle.roster, *rivals.revoking(kept)).signed
        except (OSError, ValueError) as error:
            log.warning("ignoring %s: %s", credentials.state_folder() / self._name, error)
        return self._bundle.roster

    def keep(self, held: SignedRoster) -> None:
        revoked = held.roster.revocations()
        if revoked == self._kept or not (revoked.stolen or revoked.dropped_keys):
            return
        try:
            path = credentials.state_folder() / self._name
            credentials.make_private_folder(path.parent)
            credentials.write_private(path, held.signed)
            self._kept = revoked
        except (OSError, RuntimeError) as error:
            log.warning("a restore would forget what is revoked; set XDG_STATE_HOME: %s", error)
