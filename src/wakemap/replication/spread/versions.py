"""Lists of versions, which any reader can compare with its own, however far apart they are.

One takes about three bytes: its mark, its epoch's counter, and two bits that are drawn afresh from
the epoch's random part for each list. So the rare *rival*, another epoch with the same counter,
shows in three lists of four. A version with a rival is then given in full.
"""

import zlib
from collections.abc import Collection, Iterable, Iterator, Sequence
from random import Random

from msgspec import msgpack

from wakemap.kernels import rice
from wakemap.replication.spread.frames import Wholes
from wakemap.replication.spread.records import place
from wakemap.replication.state.entry import Entry
from wakemap.replication.state.registers import ROSTER_KEY, Whole
from wakemap.replication.state.streams import COUNTS, FIRST_STREAM_KEY, LAST_KEY

RANDOM = (1 << 32) - 1
"""The bits of an epoch that are not its counter. They are 0 where they are unknown."""
RIVAL = -1
"""Stands for an epoch of which the reader holds a rival."""
_DRAWS, _SALTS = 4, 64
_ODD = 0x9E3779B1
_COLUMNS = 7
_RAW, _MOST_INFLATED_BYTES = -12, 1 << 16  # The first is deflate without a header.
_PRIMER = (
    b"\x93\x9c\xcf\1\0\0\x91\x99\xcf\1\0\0\x91\x92\2\1\x90\0\0\0\x90\1\1\0\1\xc0\x90\x92\0\0\x90\x90\xc4"
    b"https://craft-0\x95\xa0\xce\x92\x92\r\xb5http://10.1.0.:7400\x94\x0c\0\0\xc0\x08"
)
"""Deflate's preset dictionary: what most first heads have in common, and most cards."""
Row = Sequence[int]
"""A key, an epoch, a mark, and any more numbers."""


def _draw(epoch: int, salt: int) -> int:
    return (epoch * _ODD * (2 * salt + 1) >> 30) % _DRAWS


def pack(rows: Iterable[Row], random: Random, in_full: Collection[int] = ()) -> bytes:
    """Heads and cards have their marks in separate columns, since they differ in size."""
    salt, before = random.randrange(_SALTS), -1
    gaps, counters, draws, head_marks, other_marks, more = (list[int]() for _ in range(6))
    for key, epoch, mark, *rest in sorted(rows, key=lambda row: place(row[0])):
        is_head = key >> 16 == FIRST_STREAM_KEY >> 16
        is_short = (is_head or key < ROSTER_KEY) and key not in in_full
        gaps.append(place(key) - before - 1)
        counters.append(epoch >> 32)
        draws.append(_draw(epoch, salt) if is_short else _DRAWS + (epoch & RANDOM))
        (head_marks if is_head else other_marks).append(mark)
        more += rest
        before = place(key)
    least = min(head_marks, default=0)
    marks = [mark - least for mark in head_marks], other_marks
    return rice.pack([salt, least], gaps, counters, draws, more, *marks, tight=True)


def unpack(data: bytes, more_each: int) -> tuple[int, list[tuple[int, ...]]]:
    (salt, least), gaps, counters, draws, more, *both = rice.unpack(data, _COLUMNS, tight=True)
    marks, keys, at = [mark + least for mark in both[0]] + both[1], [], -1
    for gap in gaps:
        keys.append(place(at := at + gap + 1))
    if gaps and (at > LAST_KEY or max(marks) >= 2 * COUNTS or max(counters) > LAST_KEY >> 32):
        raise ValueError("a version of no register")
    rest = (more[column::more_each] for column in range(more_each))
    return salt, [*zip(keys, counters, draws, marks, *rest, strict=True)]


def read(data: bytes, entries: dict[int, Entry], more_each: int = 0) -> Iterator[Row]:
    """Each epoch is completed from the reader's entries."""
    salt, rows = unpack(data, more_each)
    for key, counter, draw, *rest in rows:
        epoch = counter << 32
        if draw >= _DRAWS:
            epoch |= draw - _DRAWS & RANDOM
        elif (entry := entries.get(key)) and entry.epoch >> 32 == counter:
            epoch = entry.epoch if draw == _draw(entry.epoch, salt) else RIVAL
        yield key, epoch, *rest


def wholes(short: list[Whole], random: Random) -> Wholes:
    short = sorted(short, key=lambda whole: place(whole.key))
    rows = {whole.key: (whole.key, whole.epoch, whole.mark) for whole in short}
    data = msgpack.encode([whole.data for whole in short])
    deflate = zlib.compressobj(wbits=_RAW, zdict=_PRIMER)
    return Wholes(pack(rows.values(), random, rows), deflate.compress(data) + deflate.flush())


def read_wholes(part: Wholes) -> list[Whole]:
    try:
        data = zlib.decompressobj(_RAW, _PRIMER).decompress(part.deflated, _MOST_INFLATED_BYTES)
    except zlib.error as error:
        raise ValueError("damaged wholes") from error
    found = zip(read(part.versions, {}), msgpack.decode(data, type=list[bytes]), strict=True)
    return [Whole(key, epoch, mark >> 1, its, bool(mark & 1)) for (key, epoch, mark), its in found]
