"""Messages to single neighbours, which ride in the frames that all of them hear.

A message to several, such as a save to its keepers, is sent once. A save that follows the last goes
in a short form; any other, or a repeat, names its version in full. Only a save's first try may add
a frame. Repeats and replies wait for frames that go anyway, so that loss adds none.
"""

import zlib
from math import inf

from msgspec import Raw

from wakemap.replication import wire
from wakemap.replication.recent import remember
from wakemap.replication.spread import frames
from wakemap.replication.spread.airtime import Airtime

_REPEAT_BYTES_S = 5000  # Of one letter's repeats: under a tenth of the channel's limit.
_LONGEST_PAUSE_S = 3.0  # Ten tries then fit the 30 s for agreement.
_SHARED_ADVANCES = 2  # A keeper that missed one batch still reads the common letter.
LETTER_BYTES_S = 10_000
"""Of all a craft's letters. It falls faster than the channel's share."""
_BURST_S = 2.0  # Of that rate: a few day-old wholes.
_USUAL_BYTES = 400  # Between a batch's steps and a whole summary.
_NEEDED_AFTER_S = 2.0
"""In a jam, a long letter goes only if its sender still has it after so long. Most are for a third
keeper that is behind. The batch is saved without it, and the next would bring another letter."""
_SLIGHT_BYTES = 32  # Less than a frame's headers, so holding it back saves nothing.
_CORRESPONDENTS = 64  # Far more than a craft keeps for.
_SENT = 8  # One batch is in flight at a time, and a few questions.
_Version = tuple[int, int, int]
"""A stream, an epoch and a count."""


def _version(about: wire.Append | wire.Kept) -> _Version:
    return about.stream, about.epoch, about.n


def _is_afresh(append: wire.Append) -> bool:
    return any(advance.afresh for advance in append.advances)


def _check(version: _Version) -> bytes:
    return zlib.crc32(b"%d %d %d" % version).to_bytes(4)


class Letters:
    def __init__(self) -> None:
        self._waiting: dict[bytes, list[int]] = {}
        self._appends: dict[_Version, dict[int, wire.Append]] = {}
        """By version, then by keeper."""
        self._owed_until = -inf
        self._short: list[tuple[frames.Ack | frames.Batch, list[int]]] = []
        self._repeats = dict[bytes, tuple[float, int]]()
        self._sent = dict[bytes, _Version]()
        self._acknowledged = dict[int, _Version]()
        """By keeper."""
        self._heard = dict[int, _Version]()
        """By origin: its last save for this craft."""

    def is_first(self, append: wire.Append) -> bool:
        return _check(_version(append)) not in self._sent

    def post(self, craft: int, message: wire.Message) -> bool:
        """Whether it is urgent."""
        if isinstance(message, wire.Published):  # The step itself tells the keepers.
            return False
        if isinstance(message, wire.Append):
            self._appends.setdefault(_version(message), {})[craft] = message
            return False
        if isinstance(message, wire.Kept) and self._heard.get(craft) == _version(message):
            self._short.append((frames.Ack(craft, _check(_version(message))), [craft]))
            return False
        if craft not in (to := self._waiting.setdefault(wire.encode(message), [])):
            to.append(craft)
        return not isinstance(message, wire.Keep | wire.Kept | wire.NeedWhole)

    def open(
        self, me: int, craft: int, letter: frames.Letter | frames.Ack | frames.Batch
    ) -> wire.Message | None:
        if isinstance(letter, frames.Batch):
            return self._open_batch(craft, letter)
        if isinstance(letter, frames.Ack):
            if version := self._sent.get(letter.check) if letter.to == me else None:
                remember(self._acknowledged, craft, version, _CORRESPONDENTS)
            return version and wire.Kept(*version)
        if me not in letter.to:
            return None
        message = wire.decode(letter.message)
        if isinstance(message, wire.Append):
            remember(self._heard, craft, _version(message), _CORRESPONDENTS)
        return message

    def _open_batch(self, craft: int, batch: frames.Batch) -> wire.Append | None:
        """One that does not follow is for other keepers. It is not tried again."""
        if craft not in self._heard:
            return None
        (stream, epoch, n), parts = self._heard.pop(craft), batch.parts
        advances = list[wire.Advance]()
        while b"" in parts[1:-2] and len(advances) < _SHARED_ADVANCES:
            end = parts.index(b"", 1)
            advances.append(wire.Advance(tuple(parts[:end]), parts[end + 1], parts[end + 2]))
            parts = parts[end + 3 :]
        for advance in reversed(advances if all(all(its.steps) for its in advances) else []):
            if _check(version := (stream, epoch, n := n + len(advance.steps))) == batch.check:
                self._heard[craft] = version
                return wire.Append(*version, advances)
        return None

    def take(self, now: float, airtime: Airtime, chance: float) -> list[tuple[bytes, list[int]]]:
        """Encoded parts, each with those who must be able to tell who sent it.

        `chance` is random and near 1, so that repeats which collided do not collide again. What is
        not due is dropped, since its sender retries as on a direct link.
        """
        for version, appends in self._appends.items():
            self._merge(appends)
            remember(self._sent, _check(version), version, _SENT)
        parts = [(frames.encode_part(part), to) for part, to in self._short]
        for message, everyone in sorted(self._waiting.items(), key=lambda item: len(item[0])):
            if self._is_due(message, now, airtime, chance):
                for first in range(0, len(everyone), frames.MOST_TAGS):
                    to = everyone[first : first + frames.MOST_TAGS]
                    parts.append((frames.encode_part(frames.Letter(to, Raw(message))), to))
        self._waiting, self._appends, self._short = {}, {}, []
        return parts

    def _merge(self, appends: dict[int, wire.Append]) -> None:
        """Keepers that missed a save share a letter. One far behind must not hold it up."""
        ranked = sorted(appends, key=lambda k: (_is_afresh(appends[k]), len(appends[k].advances)))
        first = appends[ranked[0]]
        most = max(_SHARED_ADVANCES, len(first.advances))
        alike = (keeper for keeper in ranked if _is_afresh(appends[keeper]) == _is_afresh(first))
        close = [keeper for keeper in alike if len(appends[keeper].advances) <= most]
        if batch := self._shortened(appends[close[-1]], close):
            self._short.append((batch, close))
        else:
            self._waiting[wire.encode(appends[close[-1]])] = close
        for keeper in ranked[len(close) :]:
            self._waiting.setdefault(wire.encode(appends[keeper]), []).append(keeper)

    def _shortened(self, append: wire.Append, keepers: list[int]) -> frames.Batch | None:
        (stream, epoch, n), advances = _version(append), append.advances
        bases = [(stream, epoch, n := n - len(advance.steps)) for advance in reversed(advances)]
        parts = [part for its in advances for part in (*its.steps, b"", its.fine, its.piece or b"")]
        if (
            not self.is_first(append)
            or append != wire.Append(*_version(append), advances)
            or len(bases) > _SHARED_ADVANCES
            or any(self._acknowledged.get(keeper) not in bases for keeper in keepers)
            or any(its.piece is None for its in advances)
            or any(its != wire.Advance(its.steps, its.fine, its.piece) for its in advances)
            or max(map(len, parts)) > 255
            or sum(map(len, parts)) + len(parts) > frames.ROOM_BYTES // 2
        ):
            return None
        return frames.Batch(_check(_version(append)), parts)

    def _is_due(self, message: bytes, now: float, airtime: Airtime, chance: float) -> bool:
        """Each repeat waits longer, and a long letter yields to those of a usual batch."""
        if airtime.jammed and len(message) >= _USUAL_BYTES and message not in self._repeats:
            remember(self._repeats, message, (now + _NEEDED_AFTER_S, 0), _SENT)
        (due_at, tries), share = self._repeats.get(message, (now, 0)), airtime.share
        credit_s = _BURST_S if len(message) < _USUAL_BYTES else _BURST_S / 4
        if now < due_at or (self._owed_until > now + credit_s and len(message) > _SLIGHT_BYTES):
            return False
        cost_s = len(message) / (LETTER_BYTES_S * share**1.5)
        self._owed_until = max(self._owed_until, now) + cost_s
        tries *= now < due_at + _LONGEST_PAUSE_S
        pause_s = min(len(message) / (_REPEAT_BYTES_S * share) * 1.5**tries, _LONGEST_PAUSE_S)
        remember(self._repeats, message, (now + pause_s * chance, min(tries + 1, 16)), _SENT)
        return True
