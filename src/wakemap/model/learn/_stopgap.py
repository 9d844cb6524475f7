"""The face of the statistics that the learner needs, on those of format 1, until they have it."""

from dataclasses import astuple, dataclass
from typing import Any

import msgspec
import numpy as np

from wakemap.model.publish import body as bodies
from wakemap.model.publish import statistics
from wakemap.model.publish.leaves import Leaves


@dataclass(slots=True)
class Component(bodies.Component):
    adopted: int = 0


def _pack(a: Any) -> Any:
    return msgspec.msgpack.Ext(1, msgspec.msgpack.encode((a.dtype.str, a.shape, a.tobytes())))


def _unpack(_: int, data: memoryview) -> Any:
    dtype, shape, raw = msgspec.msgpack.decode(data)
    return np.frombuffer(bytearray(raw), dtype).reshape(shape)


class Statistics(statistics.Statistics):
    components: Any

    def __init__(self, body: bytes = b"") -> None:
        super().__init__(body)
        self.components = {k: Component(*astuple(c)) for k, c in self.components.items()}
        self.generation = self._t = 0

    def weigh(self, batch: Any) -> Any:
        return None

    def cover(self, batch: Any, seconds: Any = None) -> int:
        self._t = int(super().cover(batch))
        return self._t

    def add(self, ids: Any, keys: Any, sums: Any) -> None:
        moving = np.broadcast_to(ids, keys.shape) != bodies.REST
        super().add(np.broadcast_to(ids, keys.shape)[moving], keys[moving], sums[moving])

    def observe(self, ids: Any, keys: Any, sums: Any) -> None:
        self.add(ids, keys, sums)
        for key in set(ids.tolist()):
            self.components[key].last_t = self._t

    def merge(self, source: int, target: int) -> None:
        kept = self.components.setdefault(target, Component())
        kept.first_t = kept.first_t or self._t
        super().merge(source, target)

    def discard(self, generation: int) -> None:
        self.generation = generation
        for key in self.components.keys() - {bodies.REST}:
            self.merge(key, bodies.REST)

    def publish(self, busy: bool = False, wait: bool = False) -> bytes:
        for part in self.components.values():
            part.first_t, part.last_t = part.first_t or self._t, part.last_t or self._t
        return super().publish()

    def state(self) -> bytes:
        own: Any = vars(self) | {"_leaves": vars(self._leaves), "_travel_m": float(self._travel_m)}
        own["_leaves"] = own["_leaves"] | {"_pool": self._leaves._pool[: len(self._leaves)]}
        own["_owners"] = sorted(self._owners)
        return msgspec.msgpack.encode(own, enc_hook=_pack)

    @classmethod
    def restore(cls, state: bytes) -> "Statistics":
        self, own = cls(), msgspec.msgpack.decode(state, ext_hook=_unpack)
        leaves = Leaves.__new__(Leaves)
        vars(leaves).update(own["_leaves"])
        vars(self).update(own, _leaves=leaves, _owners=set(own["_owners"]))
        self._sector = own["_sector"] and bodies.Sector(*own["_sector"])
        self.components = {k: Component(**c) for k, c in own["components"].items()}
        return self
