"""Brings what earlier releases stored to the present format.

Format 1 (0.1.0 and 0.2.0) had one body for each summary, so each becomes a settled one. Its keepers
were its voters. In format 2 (0.3.0) only cards differ: they had a field for AIS vessels.
"""

from collections.abc import Callable, Mapping

from msgspec import msgpack

from wakemap.replication.state.registers import ROSTER_KEY, Presence, Whole

Redo = Callable[[bytes], bytes]
"""From a stored body of format 1 to a stored body of today."""


def whole(old: Whole, redo: Redo, version: int = 1) -> Whole:
    if old.key < ROSTER_KEY and version == 2:
        fields = msgpack.decode(old.data)
        return Whole(old.key, old.epoch, old.n, msgpack.encode(fields[:3] + fields[4:]))
    if old.key == ROSTER_KEY or version > 1:
        return old
    if old.key < ROSTER_KEY:
        address, machine, _, _, *listed = msgpack.decode(old.data)
        return Whole(old.key, old.epoch, old.n, msgpack.encode(Presence(address, machine, *listed)))
    keepers, feeds, body = msgpack.decode(old.data)
    data = msgpack.encode((keepers, keepers, old.epoch, feeds, redo(body), None))
    return Whole(old.key, old.epoch, old.n, data, True)


def records(old: Mapping[str, bytes], redo: Redo) -> dict[str, bytes]:
    new = dict(old)
    for key, value in old.items():
        kind, _, stream = key.partition("/")
        if kind in ("own", "floor"):
            held = msgpack.decode(value, type=Whole | None)
            new[key] = msgpack.encode(held and whole(held, redo))
            new.setdefault(f"floor/{stream}", msgpack.encode(None))
        elif kind == "kept":
            promised, held = msgpack.decode(value, type=tuple[int, Whole | None])
            new[key] = msgpack.encode((promised, held and whole(held, redo)))
    return new
