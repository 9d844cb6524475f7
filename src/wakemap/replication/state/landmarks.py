"""Earlier versions of a stream that most craft hold, so that a difference can stand for a whole.

A *landmark* is a summary whose count is a multiple of 64. A *leap* leads from one to any other
version of the stream. It ends with a checksum of the result, so a wrong base only wastes it.
Craft that fell behind at different moments share a landmark, and one broadcast serves them all.

So is a settled summary, for those that stopped at it: a settling is the largest change of a sortie.
"""

import zlib
from contextlib import suppress
from dataclasses import dataclass

from msgspec import msgpack
from msgspec.structs import replace

from wakemap.kernels import rice
from wakemap.replication.state.links import Call
from wakemap.replication.state.registers import Codec, Summary, Whole
from wakemap.replication.state.streams import (
    COUNTS,
    LAST_KEY,
    epoch_of,
    joined,
    owner,
    round_of,
    split,
)

EVERY = 64
"""As many as the steps that a craft holds: a longer gap always spans a landmark."""
MOST = 48
"""50 minutes at full rate, which is longer than a drone recharges."""
_WINDOW = -12  # Raw deflate over 4 KB, which holds a full table of feeds.
_RISE_BYTES = 2
_ONLY_BATCHES, _ONE_BOOT = b"\xff", b"\xfe"  # No deflated head begins so.
_MOST_HEAD_BYTES = 1 << 16  # Only a bound on what a malformed leap can inflate to.

Hops = tuple[tuple[int, bytes], ...]
"""Landmarks from the newest back: each one's count, and the leap to it from the one before."""


def _head(codec: Codec, summary: Summary) -> bytes:
    return msgpack.encode(codec.whole(replace(summary, body=b"")))


def _check(head: bytes, body: bytes) -> bytes:
    return zlib.crc32(body, zlib.crc32(head)).to_bytes(4)


def _boot_between(codec: Codec, base: Summary, goal: Summary) -> bytes | None:
    """The numbers for `_after_boot`, if they tell all."""
    link, (round_, serial) = goal.chain.links[-1], split(goal.stream)
    if round_ != round_of(base.stream) + 1 or not link.feeds:
        return None
    counts = goal.chain.n - 1 - base.n, goal.n - goal.chain.n
    rows = goal.chain.rows - link.rows - codec.rows(base.body), link.rows
    numbers = [[serial], [link.feeds[0][0], int(goal.chain.before == round_)], [*counts, *rows]]
    with suppress(ValueError):
        if min(numbers[-1]) >= 0 and goal == replace(
            _after_boot(codec, base, numbers), body=goal.body
        ):
            return rice.pack(*numbers, tight=True)
    return None


def _after_boot(codec: Codec, base: Summary, numbers: list[list[int]]) -> Summary:
    """The head after more batches, one boot, and batches of one new feed on the same days."""
    (serial,), (feed, is_whole), (before, after, rows, first_rows) = numbers
    stream = joined(owner(base.key), round_of(base.stream) + 1, serial)
    if max(before, after, rows, first_rows) >= COUNTS or stream > LAST_KEY:
        raise ValueError("a boot of no stream")
    if not base.chain.links[-1].feeds:
        raise ValueError("batches of no feed")
    chain = base.chain.at(base.n + before, rows := codec.rows(base.body) + rows)
    chain = chain.linked(stream, () if is_whole else None, codec.window)
    chain = chain.after(Call(stream, feed, 1), rows + first_rows)
    for dates in base.chain.links[-1].dates[-1:]:
        chain = chain.dated(dates._replace(position=1))
    return Summary(base.key, epoch_of(stream), chain.n + after, chain)


def leap(codec: Codec, base: Summary, goal: Summary) -> bytes:
    head = _head(codec, goal)
    if goal == replace(base, n=goal.n, body=goal.body) and 0 < goal.n - base.n < 256**_RISE_BYTES:
        packed = _ONLY_BATCHES + (goal.n - base.n).to_bytes(_RISE_BYTES)
    elif boot := _boot_between(codec, base, goal):
        packed = _ONE_BOOT + boot
    else:
        packer = zlib.compressobj(wbits=_WINDOW, memLevel=4, zdict=_head(codec, base))
        packed = packer.compress(head) + packer.flush()
    return packed + codec.diff(base.body, goal.body) + _check(head, goal.body)


def after_leap(codec: Codec, base: Summary, data: bytes) -> Summary | None:
    """None if it was made from another base."""
    unpacker = zlib.decompressobj(_WINDOW, zdict=_head(codec, base))
    try:
        if data.startswith(_ONLY_BATCHES):
            rise, change = data[1 : 1 + _RISE_BYTES], data[1 + _RISE_BYTES : -4]
            head = _head(codec, replace(base, n=base.n + int.from_bytes(rise)))
        elif data.startswith(_ONE_BOOT):
            *numbers, (end,) = rice.unpack(data[1:], 3, tight=True, sized=True)
            head, change = _head(codec, _after_boot(codec, base, numbers)), data[1 + end : -4]
        else:
            head, change = unpacker.decompress(data[:-4], _MOST_HEAD_BYTES), unpacker.unused_data
        body = codec.patch(base.body, change)
    except (zlib.error, ValueError):
        return None
    if _check(head, body) != data[-4:]:
        return None
    goal = replace(codec.read_summary(msgpack.decode(head, type=Whole)), body=body)
    return goal if goal.key == base.key else None


@dataclass(frozen=True, slots=True)
class Landmarks:
    newest: Summary | None = None
    earlier: Hops = ()

    def after(self, codec: Codec, summary: Summary) -> "Landmarks":
        """With that later version, if it is a landmark."""
        is_one = summary.settled == bool(summary.n % EVERY)
        if not is_one or summary.n <= (self.newest.n if self.newest else 0):
            return self
        return Landmarks(summary, self.hops_from(codec, summary)[: MOST - 1])

    def before(self, n: int) -> int:
        """The count of the newest that a craft at that count is likely to hold, or else 0."""
        counts = [self.newest.n, *(its for its, _ in self.earlier)] if self.newest else []
        return next((its for its in counts if its == n or (its < n and not its % EVERY)), 0)

    def at(self, codec: Codec, n: int) -> Summary | None:
        found = self.newest
        for its, data in self.earlier:
            if found is None or its < n:
                break
            found = after_leap(codec, found, data)
        return found if found and found.n == n else None

    def hops_from(self, codec: Codec, summary: Summary) -> Hops:
        newest = self.newest
        return ((newest.n, leap(codec, summary, newest)), *self.earlier) if newest else ()

    @staticmethod
    def of_hops(codec: Codec, summary: Summary, hops: Hops) -> "Landmarks":
        newest = after_leap(codec, summary, hops[0][1]) if hops else None
        return Landmarks(newest, hops[1:]) if newest else Landmarks()
