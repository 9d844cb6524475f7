"""The fleet key, under which every craft on a radio seals its frames. No I/O.

A key belongs to one set of retired craft, none of which ever gets it, and is used only while the
roster retires exactly those. With none retired, it follows from the bundle. Otherwise any craft
that finds no neighbour with a key draws one. Of rival keys, all are read and the greatest is used.
A craft that has waited in vain draws a lesser one, so that the fleet need not change again.
"""

import secrets
from collections.abc import Callable, Mapping
from hashlib import sha256
from random import Random

from wakemap.credentials import Bundle
from wakemap.node.links.envelope import Key

_RECORD = "radio key"
_SECRET_BYTES = 32
_MOST_KEYS = 6  # A frame that fits none is tried under each.
_DRAW_WITHIN_S = 2.0  # So that craft which are told at once do not all draw.
_AWAIT_S = 8.0  # Several tries at a neighbour that has a key.


class Keyring:
    def __init__(
        self,
        bundle: Bundle,
        records: Mapping[str, bytes],
        write: Callable[[str, bytes], None],
        random: Random,
    ) -> None:
        self._me, self._write, self._random = bundle.craft, write, random
        self._first = Key(bundle.token_secret, b"frames")
        self._stored = records.get(_RECORD, b"")
        self._retired: frozenset[int] = frozenset()
        self._changed_at = self._draw_at = 0.0
        self._spread_s, self._has_waited = 0.0, False
        self.scope = b""
        """Names the retired craft: their number in two bytes, and a hash. Empty for none."""
        self.keys = [self._first]
        """The greatest first."""

    @property
    def mark(self) -> bytes:
        """Tells whether two craft send under one key."""
        return sha256(b"mark" + self.keys[0].secret).digest()[:8] if self.keys else b""

    @property
    def era(self) -> bytes:
        """The number of retired craft, in a byte."""
        return bytes([len(self._retired) % 256])

    def has_ended(self, era: int) -> bool:
        """Of two craft, at most one takes the other for behind, so the other asks."""
        return self._me not in self._retired and 0 < (self.era[0] - era) % 256 <= min(
            len(self._retired), 127
        )

    def follow(self, retired: frozenset[int], now: float) -> bool:
        """Whether that ends its keys."""
        if retired is self._retired or retired == self._retired:
            return False
        listed = b"".join(craft.to_bytes(2) for craft in sorted(retired))
        self.scope = len(retired).to_bytes(2) + sha256(listed).digest()[:16]
        self.keys = []
        self._retired, self._changed_at = retired, now
        self._spread_s, self._has_waited = self._random.uniform(0, _DRAW_WITHIN_S), False
        self._draw_at = now + self._spread_s
        if self._stored[_SECRET_BYTES:] == self.scope:
            self.add(self._stored[:_SECRET_BYTES])
        return True

    def add(self, secret: bytes) -> None:
        if not self.scope or self._me in self._retired:
            return
        if all(key.secret != secret for key in self.keys):
            keys = [*self.keys[: _MOST_KEYS - 1], Key(secret, b"frames" + self.scope)]
            self.keys = sorted(keys, key=lambda key: key.secret, reverse=True)
        if (record := self.keys[0].secret + self.scope) != self._stored:
            self._stored = record
            self._write(_RECORD, record)

    def expect(self) -> None:
        """A neighbour seems to have a key, so this craft puts off drawing a rival."""
        self._draw_at = max(self._draw_at, self._changed_at + _AWAIT_S + self._spread_s)
        self._has_waited = True

    def await_turn(self, now: float, slowness: float) -> None:
        """That neighbour is giving it to others, which takes longer on a slow radio."""
        latest = self._changed_at + _AWAIT_S * (slowness - 1)
        self._draw_at = min(now, latest) + _AWAIT_S + self._spread_s
        self._has_waited = True

    def for_sending(self, now: float) -> Key | None:
        if not self.keys and now >= self._draw_at:
            self.add(bytes([not self._has_waited]) + secrets.token_bytes(_SECRET_BYTES - 1))
        return self.keys[0] if self.keys else None
