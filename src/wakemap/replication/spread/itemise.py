"""What the bytes of a frame are for. The rows are described in docs/benchmarks.md."""

from collections import Counter
from collections.abc import Callable, Iterable, Iterator

from wakemap.replication import wire
from wakemap.replication.spread import frames, records, usual_saves, versions
from wakemap.replication.state.registers import is_settling
from wakemap.replication.state.streams import FIRST_STREAM_KEY

_COUNT_BYTES = 4  # A longer step has detail.
_ROWS: dict[type, str] = {
    frames.Hears: "neighbours",
    frames.Hail: "listings",
    frames.Listing: "listings",
    frames.Offer: "offers",
    frames.Leapt: "offers",
    frames.Wants: "asks",
    frames.Missing: "asks",
    frames.Acks: "acks",
    frames.NamedAck: "acks",
    frames.Probe: "probes",
    frames.Echo: "probes",
    wire.Keep: "keepers: whole",
    wire.Notes: "notes",
    wire.Errand: "tallies",
    wire.Deposit: "deposits",
    wire.Deposited: "deposits",
}

Whole = Callable[[frames.Piece], bytes]
"""The part of which that is a piece."""


def itemise(parts: Iterable[bytes], frame_bytes: int, whole: Whole) -> Counter[str]:
    """By row. They add up to `frame_bytes`."""
    found = Counter[str]()
    for data in parts:
        found.update(_shares(data, frames.size_in_frame(data), whole))
    found["headers"] = frame_bytes - found.total()
    return +found


def _shares(data: bytes, size: int, whole: Whole) -> Counter[str]:
    """A piece has the rows of its part, in proportion."""
    if isinstance(part := frames.decode_part(data), frames.Piece):
        if part.version:
            return Counter({"settlings" if part.version[2] & 1 else "long leaps": size})
        rows = _shares(whole(part), part.size, whole)
        found = Counter({row: its * len(part.data) // part.size for row, its in rows.items()})
        return found + Counter({"pieces' labels": size - found.total()})
    found = Counter[str]()
    for row, its in _rows(part, size):
        found[row] += its
    return found


def _rows(part: frames.Part, size: int) -> Iterator[tuple[str, int]]:
    message = wire.decode(part.message) if isinstance(part, frames.Letter) else part
    match message:
        case frames.Brief() | frames.Named():
            yield from _of_records(message, size)
        case frames.Save() | wire.Append():
            save = usual_saves.unpack(message.data) if isinstance(message, frames.Save) else message
            rows = [its for advance in save.advances for its in _of_advance(advance)]
            if isinstance(message, wire.Append):
                rows += [("saves: pages", len(data)) for _, data in message.pieces]
            yield from (*rows, ("saves: names", size - sum(its for _, its in rows)))
        case frames.Leap():
            yield "settlings" if message.rise & 1 else "leaps", size
        case frames.Wholes():
            short = versions.read_wholes(message)
            heads = sum(len(its.data) for its in short if its.key >= FIRST_STREAM_KEY)
            heads = size * heads // sum(len(its.data) for its in short)
            yield from (("wholes", heads), ("cards", size - heads))
        case frames.Entire():
            yield "wholes" if message.whole.key >= FIRST_STREAM_KEY else "cards", size
        case _:
            yield _ROWS.get(type(message), "other letters"), size


def _of_records(part: frames.Brief | frames.Named, size: int) -> Iterator[tuple[str, int]]:
    found = records.contents(part)
    for key, steps in found:
        for step in steps:
            size -= len(step) - 1
            yield _row_of_step(key, step), len(step) - 1
    yield "words", (words := size * sum(not steps for _, steps in found) // len(found))
    yield "names" if isinstance(part, frames.Brief) else "full names", size - words


def _row_of_step(key: int, step: bytes) -> str:
    if key < FIRST_STREAM_KEY:
        return "cards"
    if is_settling(step):
        return "settlings"
    return "counts" if len(step) <= _COUNT_BYTES else "detail"


def _of_advance(advance: wire.Advance) -> Iterator[tuple[str, int]]:
    whom = "keepers" if advance.afresh else "saves"
    yield f"{whom}: head", len(advance.fine)
    yield f"{whom}: piece", len(advance.piece) if isinstance(advance.piece, bytes) else 0
    yield f"{whom}: draft", len(advance.draft)
    yield "saves: steps", sum(map(len, advance.steps))
