"""Messages to single neighbours, which ride in the frames that all of them hear.

A message to several, such as a batch to its keepers, is sent once.
"""

import zlib
from collections import OrderedDict
from math import inf

from msgspec import Raw

from wakemap.replication import wire
from wakemap.replication.saving.saves import QUORUM
from wakemap.replication.spread import frames

_REPEAT_BYTES_S = 5000
_LONGEST_PAUSE_S = 3.0
_SHARED_ADVANCES = 2
LETTER_BYTES_S = 10_000
"""Of all a craft's letters. It falls faster than the channel's share."""
_BURST_S = 2.0
_USUAL_BYTES = 400
_SLIGHT_BYTES = 32
_REMEMBERED = 64


def _check(about: wire.Append | wire.Kept) -> bytes:
    return zlib.crc32(b"%d %d" % (about.stream, about.epoch)).to_bytes(4)


class Letters:
    def __init__(self) -> None:
        self._waiting: dict[bytes, list[int]] = {}
        self._appends: dict[tuple[int, int, int], dict[int, wire.Append]] = {}
        """By version, then by keeper."""
        self._owed_until = -inf
        self._acks: list[frames.Ack] = []
        self._spares = OrderedDict[tuple[int, bytes, int], None]()
        self._repeats = OrderedDict[bytes, tuple[float, int]]()
        self._sent_terms = OrderedDict[bytes, tuple[int, int]]()
        self._heard_terms = OrderedDict[tuple[int, bytes], tuple[int, int]]()

    def post(self, craft: int, message: wire.Message) -> bool:
        """Whether it is urgent. The last keeper's word is needed only if another's fails."""
        if isinstance(message, wire.Kept):
            check = _check(message)
            if self._heard_terms.get((craft, check)) == (message.stream, message.epoch):
                self._acks.append(frames.Ack(craft, check, message.n))
                return (craft, check, message.n) not in self._spares
        elif isinstance(message, wire.Append):
            _remember(self._sent_terms, _check(message), (message.stream, message.epoch))
            self._appends.setdefault((message.stream, message.epoch, message.n), {})[craft] = (
                message
            )
            return True
        if craft not in (to := self._waiting.setdefault(wire.encode(message), [])):
            to.append(craft)
        return True

    def open(self, me: int, craft: int, letter: frames.Letter | frames.Ack) -> wire.Message | None:
        if isinstance(letter, frames.Ack):
            term = self._sent_terms.get(letter.check) if letter.to == me else None
            return term and wire.Kept(*term, letter.n)
        if me not in letter.to:
            return None
        message = wire.decode(letter.message)
        if isinstance(message, wire.Append):
            check = _check(message)
            _remember(self._heard_terms, (craft, check), (message.stream, message.epoch))
            if letter.to.index(me) >= QUORUM:
                _remember(self._spares, (craft, check, message.n), None)
        return message

    def take(self, now: float, share: float, chance: float) -> list[tuple[bytes, list[int]]]:
        """Encoded parts, each with those who must be able to tell who sent it.

        `share` is how much of the channel may be used. `chance` is random and near 1, so that
        repeats which collided do not collide again. What is not due is dropped, since its sender
        retries as on a direct link.
        """
        for appends in self._appends.values():
            self._merge(appends)
        parts = [(frames.encode_part(ack), [ack.to]) for ack in self._acks]
        for message, everyone in sorted(self._waiting.items(), key=lambda item: len(item[0])):
            if self._is_due(message, now, share, chance):
                for first in range(0, len(everyone), frames.MOST_TAGS):
                    to = everyone[first : first + frames.MOST_TAGS]
                    parts.append((frames.encode_part(frames.Letter(to, Raw(message))), to))
        self._waiting, self._appends, self._acks = {}, {}, []
        return parts

    def _merge(self, appends: dict[int, wire.Append]) -> None:
        """Keepers that missed a batch share a letter. One far behind must not hold it up."""
        ranked = sorted(appends, key=lambda keeper: len(appends[keeper].advances))
        most = max(_SHARED_ADVANCES, len(appends[ranked[0]].advances))
        close = [keeper for keeper in ranked if len(appends[keeper].advances) <= most]
        self._waiting[wire.encode(appends[close[-1]])] = close
        for keeper in ranked[len(close) :]:
            self._waiting.setdefault(wire.encode(appends[keeper]), []).append(keeper)

    def _is_due(self, message: bytes, now: float, share: float, chance: float) -> bool:
        """Each repeat waits longer, and a long letter yields to those of a usual batch."""
        due_at, tries = self._repeats.get(message, (now, 0))
        credit_s = _BURST_S if len(message) < _USUAL_BYTES else _BURST_S / 4
        if now < due_at or (self._owed_until > now + credit_s and len(message) > _SLIGHT_BYTES):
            return False
        cost_s = len(message) / (LETTER_BYTES_S * share**1.5)
        self._owed_until = max(self._owed_until, now) + cost_s
        tries *= now < due_at + _LONGEST_PAUSE_S
        pause_s = min(len(message) / (_REPEAT_BYTES_S * share) * 1.5**tries, _LONGEST_PAUSE_S)
        _remember(self._repeats, message, (now + pause_s * chance, min(tries + 1, 16)), 8)
        return True


def _remember(table: OrderedDict, key: object, value: object, most: int = _REMEMBERED) -> None:
    table[key] = value
    table.move_to_end(key)
    if len(table) > most:
        table.popitem(last=False)
