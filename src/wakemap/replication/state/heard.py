"""Puts the steps that a craft has heard on its disk, in commits that happen anyway.

After a power cut, all craft then hold nearly the same. From their checkpoints alone, every stream
would have to cross the radios again. A step that follows from nothing on the disk is left out.
"""

import zlib
from collections.abc import Mapping

from msgspec import msgpack

from wakemap.replication.effects import Effects
from wakemap.replication.state.replica import KeyedStep, Replica

_EVERY_S = 2.0
_RECORDS = 128
"""They reach back past the checkpoint of a fleet of several hundred."""
_decode = msgpack.Decoder(tuple[int, list[KeyedStep]]).decode


class Heard:
    def __init__(self, io: Effects, replica: Replica) -> None:
        self._io, self._replica = io, replica
        self._written_at, self._serial = io.now, 0

    def read(self, records: Mapping[str, bytes]) -> list[KeyedStep]:
        packed = (data for key, data in records.items() if key.startswith("heard/"))
        found = sorted(_decode(zlib.decompress(data)) for data in packed)
        self._serial = found[-1][0] if found else 0
        return [step for _, steps in found for step in steps]

    def ride(self) -> None:
        if self._io.now - self._written_at >= _EVERY_S and (steps := self._replica.unwritten):
            self._serial, self._written_at = self._serial + 1, self._io.now
            data = zlib.compress(msgpack.encode((self._serial, [*steps])), 1)
            self._io.write(f"heard/{self._serial % _RECORDS}", data)
            steps.clear()
