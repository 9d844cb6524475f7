"""Brings what releases 0.1.0 and 0.2.0 stored (format 1) to the present format.

They had one body for each summary, so each becomes a settled one.
"""

from collections.abc import Callable, Mapping

from msgspec import msgpack

from wakemap.replication.state.registers import FIRST_STREAM_KEY, Whole

Redo = Callable[[bytes], bytes]
"""From a stored body of format 1 to a stored body of today."""


def whole(old: Whole, redo: Redo) -> Whole:
    if old.key < FIRST_STREAM_KEY:
        return old
    keepers, feeds, body = msgpack.decode(old.data)
    return Whole(
        old.key, old.epoch, old.n, msgpack.encode((keepers, feeds, redo(body), None)), True
    )


def records(old: Mapping[str, bytes], redo: Redo) -> dict[str, bytes]:
    new = dict(old)
    for key, value in old.items():
        kind = key.partition("/")[0]
        if kind in ("own", "floor"):
            held = msgpack.decode(value, type=Whole | None)
            new[key] = msgpack.encode(held and whole(held, redo))
        elif kind == "kept":
            promised, held = msgpack.decode(value, type=tuple[int, Whole | None])
            new[key] = msgpack.encode((promised, held and whole(held, redo)))
    return new
