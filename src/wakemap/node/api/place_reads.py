"""Tells which places the sender of some GeoJSON could see, by the `seen` of the read that it edits.

That holds only for a read of the last minutes, at this craft. A file that was kept for longer is
meant to replace all. An operator who posts from one read twice could also see the first post.
"""

from collections.abc import Callable
from math import inf

from msgspec import json

from wakemap.replication import remember

_FRESH_S, _MOST = 300.0, 256
_ONE_CALL = " call"
"""No place has this name. With a number of the sender's own, `seen` is for just that call."""
Checksums = dict[str, int]


def _key(seen: object) -> int:
    return hash(json.encode(seen, order="sorted"))


class PlaceReads:
    def __init__(self, clock: Callable[[], float]) -> None:
        self._clock = clock
        self._reads: dict[int, tuple[float, dict[str, Checksums]]] = {}
        """When each was last given out, and what each operator has posted from it since."""

    def on_read(self, seen: Checksums) -> None:
        remember(self._reads, _key(seen), (self._clock(), {}), _MOST)

    def on_post(self, operator: str, seen: Checksums, posted: Checksums) -> None:
        if read := self._reads.get(_key(seen)):
            read[1][operator] = posted

    def view(self, operator: str, seen: Checksums) -> Checksums | None:
        """None stands for all that the craft holds."""
        at, posted = self._reads.get(_key(seen), (-inf, {}))
        is_fresh = _ONE_CALL in seen or self._clock() < at + _FRESH_S
        return posted.get(operator, seen) if is_fresh else None
