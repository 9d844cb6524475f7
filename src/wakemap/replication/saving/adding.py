"""Adds up a mend's bodies. Thousands would take seconds, so those are added a share at a time."""

from contextlib import suppress

from wakemap.replication.state.registers import Codec

_SHARES_AT_ONCE = 2  # A writer that has gone on changes its own piece, and the last guests.


class Adder:
    def __init__(self, codec: Codec, share: int) -> None:
        self._add, self._share = codec.add, share
        self._sums: dict[tuple[bytes, ...], bytes] = {}
        self._due: list[tuple[bytes, ...]] = []
        self.rounds = 0
        """How often it has finished all that was due."""

    @property
    def is_busy(self) -> bool:
        return bool(self._due)

    def total(self, bodies: list[bytes]) -> bytes | None:
        """None if it has to `go_on` first. It asks only twice, as they may keep changing."""
        first, *rest = bodies
        shares = [tuple(rest[at : at + self._share]) for at in range(0, len(rest), self._share)]
        due = [share for share in shares if share not in self._sums]
        if len(due) > _SHARES_AT_ONCE and self.rounds < 2:
            self._due = due
            return None
        sums = ((self._sums[share],) if share in self._sums else share for share in shares)
        return self._add([first, *(body for its in sums for body in its)]) if rest else first

    def go_on(self) -> None:
        if self._due:
            share = self._due.pop()
            with suppress(ValueError):  # `total` then raises it.
                self._sums[share] = self._add([*share])
            self.rounds += not self._due
