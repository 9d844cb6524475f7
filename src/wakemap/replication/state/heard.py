"""Puts what a craft has heard on its disk, between checkpoints.

After a power cut, all craft then hold nearly the same. From their checkpoints alone, every stream
would have to cross the radios again. Steps ride on commits that happen anyway. What came by a leap
or whole is worth a commit of its own, since a craft that is catching up makes no other.
"""

import zlib
from collections.abc import Mapping

from msgspec import msgpack

from wakemap.replication.effects import Effects
from wakemap.replication.state.registers import Codec, Whole
from wakemap.replication.state.replica import KeyedStep, Replica

_EVERY_S = 2.0  # So a power cut costs each stream two steps, which fit one ask.
_OWN_COMMIT_AFTER_S = 3.0  # A craft that saves or keeps has committed by then.
_RECORDS = 128
"""They reach back past the checkpoint of a fleet of several hundred."""
_FROM_NOTHING = -1
"""The epoch of a step that is a `Whole`."""
_decode = msgpack.Decoder(tuple[int, list[KeyedStep]]).decode
_decode_whole = msgpack.Decoder(Whole).decode


class Heard:
    def __init__(self, io: Effects, replica: Replica, codec: Codec) -> None:
        self._io, self._replica, self._codec = io, replica, codec
        self._written_at, self._serial = io.now, 0

    def read(self, records: Mapping[str, bytes]) -> list[KeyedStep | Whole]:
        packed = (data for key, data in records.items() if key.startswith("heard/"))
        found = sorted(_decode(zlib.decompress(data)) for data in packed)
        self._serial = found[-1][0] if found else 0
        steps = (step for _, steps in found for step in steps)
        return [_decode_whole(step[3]) if step[1] == _FROM_NOTHING else step for step in steps]

    def tick(self) -> None:
        overdue = self._io.now - self._written_at > _OWN_COMMIT_AFTER_S
        if overdue and self._replica.leapt_at > self._written_at:
            self.ride()

    def ride(self) -> None:
        if self._io.now - self._written_at >= _EVERY_S and (changes := self._replica.unwritten):
            self._serial, self._written_at = self._serial + 1, self._io.now
            steps = [
                change
                if isinstance(change, tuple)
                else (change.key, _FROM_NOTHING, 0, msgpack.encode(self._codec.whole(change)))
                for change in changes
            ]
            data = zlib.compress(msgpack.encode((self._serial, steps)), 1)
            self._io.write(f"heard/{self._serial % _RECORDS}", data)
            changes.clear()
