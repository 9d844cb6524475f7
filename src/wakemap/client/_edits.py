"""Keeps a session's names and places from going back. They have counts of edits, and no token."""

import logging
from collections.abc import Mapping
from math import inf

_PATIENCE_S = 60.0
"""No craft can tell a change that is out of reach from one that was lost unconfirmed."""

log = logging.getLogger(__name__)


class Edits:
    def __init__(self) -> None:
        self._seen: Mapping[str, int] = {}
        self._behind_since_s = inf

    def take(self, edits: Mapping[str, int], now_s: float) -> bool:
        """Whether the reply that has these may be shown."""
        if lacked := [key for key, count in self._seen.items() if edits.get(key, 0) < count]:
            self._behind_since_s = min(self._behind_since_s, now_s)
            if now_s < self._behind_since_s + _PATIENCE_S:
                return False
            log.warning("names or places go back, since no craft in reach has these: %s", lacked)
        self._seen, self._behind_since_s = edits, inf
        return True
