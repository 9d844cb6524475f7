"""Messages to single neighbours, which ride in the frames that all of them hear.

A message to several, such as a batch to its keepers, is sent once.
"""

import zlib
from collections import OrderedDict

from msgspec import Raw

from wakemap.replication import wire
from wakemap.replication.spread import frames

_REPEAT_LONG_AFTER_S = 0.5
_REMEMBERED = 64


def _check(about: wire.Append | wire.Kept) -> bytes:
    return zlib.crc32(b"%d %d" % (about.stream, about.epoch)).to_bytes(4)


class Letters:
    def __init__(self) -> None:
        self._waiting: dict[bytes, list[int]] = {}
        self._acks: list[frames.Ack] = []
        self._long_sent_at = OrderedDict[bytes, float]()
        self._sent_terms = OrderedDict[bytes, tuple[int, int]]()
        self._heard_terms = OrderedDict[tuple[int, bytes], tuple[int, int]]()

    def __bool__(self) -> bool:
        return bool(self._waiting or self._acks)

    def post(self, craft: int, message: wire.Message) -> None:
        if isinstance(message, wire.Kept):
            if self._heard_terms.get((craft, _check(message))) == (message.stream, message.epoch):
                self._acks.append(frames.Ack(craft, _check(message), message.n))
                return
        elif isinstance(message, wire.Append):
            _remember(self._sent_terms, _check(message), (message.stream, message.epoch))
        if craft not in (to := self._waiting.setdefault(wire.encode(message), [])):
            to.append(craft)

    def open(self, craft: int, letter: frames.Letter | frames.Ack) -> wire.Message | None:
        if isinstance(letter, frames.Ack):
            term = self._sent_terms.get(letter.check)
            return term and wire.Kept(*term, letter.n)
        message = wire.decode(letter.message)
        if isinstance(message, wire.Append):
            _remember(self._heard_terms, (craft, _check(message)), (message.stream, message.epoch))
        return message

    def take(self, now: float) -> list[tuple[bytes, list[int]]]:
        """Encoded parts, each with those who must be able to tell who sent it."""
        parts = [(frames.encode_part(ack), [ack.to]) for ack in self._acks]
        for message, everyone in self._waiting.items():
            if len(message) > frames.ROOM_BYTES // 2:  # Its sender retries as for a short one.
                if (
                    now - self._long_sent_at.get(message, -_REPEAT_LONG_AFTER_S)
                    < _REPEAT_LONG_AFTER_S
                ):
                    continue
                _remember(self._long_sent_at, message, now, 4)
            for first in range(0, len(everyone), frames.MOST_TAGS):
                to = everyone[first : first + frames.MOST_TAGS]
                parts.append((frames.encode_part(frames.Letter(to, Raw(message))), to))
        self._waiting, self._acks = {}, []
        return parts


def _remember(table: OrderedDict, key: object, value: object, most: int = _REMEMBERED) -> None:
    table[key] = value
    table.move_to_end(key)
    if len(table) > most:
        table.popitem(last=False)
