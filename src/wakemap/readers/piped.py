"""Decodes a pipe's text from any offset, and gives a live source the bytes of its spools.

Decoding goes on where another run has stopped. The bytes before that offset are decoded again and
their rows dropped, which restores the header, the clock, and any unfinished line or frame.
"""

import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field

from wakemap.readers import mavlink
from wakemap.readers.live_table import LiveTable
from wakemap.readers.options import FileOptions
from wakemap.readers.ports import Pipe
from wakemap.readers.radar import Row
from wakemap.readers.reports import Skipped, SourceError
from wakemap.readers.spool import BLOCK_BYTES, Spool, note_decoded
from wakemap.readers.streams import Streams

HEAD_BYTES = 1 << 14
"""A table's header and first rows lie in so many."""
_SENTENCES = b"!", b"$", b"\\"
_LONG_BYTES, _FIRST_ROWS = 1 << 20, 20


def resumed(
    url: str, options: FileOptions, skipped: Skipped, head: bytes, lead: bytes = b""
) -> Streams:
    """A decoder that has read the first lines of a text, and then the bytes that `lead` on."""
    streams = Streams(url, options, skipped, LiveTable(options.table, skipped))
    counted = skipped.counts.copy(), skipped.examples.copy()
    try:
        streams.rows("", None, head + lead)
    except SourceError:  # An earlier run ended on it.
        streams = Streams(url, options, skipped, LiveTable(options.table, skipped))
    streams.take_positions()
    skipped.counts, skipped.examples = counted
    return streams


def head_of(spool: Spool) -> bytes:
    """Its whole lines at the start. A live text needs only a table's, and an old sentence without a
    time would make its next copy pass for a repeat."""
    head = spool.state.head or spool.read(0, HEAD_BYTES)
    lines = head[: max(head.rfind(b"\n"), head.rfind(b"\r")) + 1].splitlines(keepends=True)
    if not spool.state.is_live:
        return b"".join(lines)
    is_binary = mavlink.ANY_FRAME.search(head)
    return b"".join(line for line in lines if not (is_binary or line.startswith(_SENTENCES)))


def context(spool: Spool, offset: int) -> tuple[bytes, bytes]:
    """The head and the lead with which to go on at that offset."""
    lead = spool.read(offset - HEAD_BYTES, offset)
    if len(lead) == offset:
        return spool.state.head * (not lead.startswith(spool.state.head[:64])), lead
    lead = lead[-BLOCK_BYTES:]
    return head_of(spool), lead[lead.find(b"\n") + 1 :]


def times(options: FileOptions, head: bytes, lead: bytes, data: bytes) -> list[float]:
    """Of the rows in `data`, or else of the craft's fixes. Raises if it can be no live source."""
    streams = resumed("", options, Skipped(), head, lead)
    streams.rows("", None, data)
    return streams.times or [fix[0] for fix in streams.take_positions()]


class Dates:
    """The times in a text, stretch by stretch. Where a live source would take this machine's time,
    a log may have its own: by a base station, or by `start_t`."""

    def __init__(self, options: FileOptions) -> None:
        self._options, self._read = options, 0
        self._log = Streams("", options, Skipped(), None, is_live=False)
        self.are_a_logs = False
        """Whether the last were, so that a live source would date those rows otherwise."""
        self.first_rows: list[Row] = []

    def of(self, spool: Spool, start: int, end: int) -> list[float]:
        streams = resumed("", self._options, skipped := Skipped(), *context(spool, start))
        rows = streams.rows("", None, data := spool.read(start, end))
        self.first_rows = self.first_rows or rows[:_FIRST_ROWS]
        self._log.rows("", None, b"\n" * (start != self._read) + data)
        self._read, logged = end, self._log.times
        self._log.take_positions()
        if streams.times:
            self.are_a_logs = "wall" in skipped.notes and bool(logged)
            return logged if self.are_a_logs else streams.times
        return [fix[0] for fix in streams.take_positions()]


@dataclass(slots=True)
class Piped:
    pipe: Pipe
    spools: list[Spool]
    """The last is this pipe's. The others are what killed runs left undecoded."""
    decoded: dict[str, int] = field(default_factory=dict)
    """How far each has been given out, by the name of its folder."""
    is_opening: bool = False
    """Whether it is giving bytes that were waiting, of a text that is new to this ledger."""
    _arrived_s: float | None = None

    def __post_init__(self) -> None:
        self.decoded = {spool.folder.name: spool.decoded for spool in self.spools}
        waiting = (at_s for its in self.spools for end, at_s in its.arrivals if end > its.decoded)
        self._arrived_s = next(waiting, None)

    @property
    def late_s(self) -> float:
        """How long ago the bytes came that were last given out."""
        return 0.0 if self._arrived_s is None else time.monotonic() - self._arrived_s

    def waiting(self, spool: Spool) -> Iterator[bytes]:
        """Its bytes that came before decoding began."""
        self.is_opening = not self.decoded[spool.folder.name]
        for end, at_s in [*spool.arrivals, (spool.size, time.monotonic())]:
            for data in spool.parts(self.decoded[spool.folder.name], end):
                self._arrived_s = max(at_s, self._arrived_s or at_s)
                self.decoded[spool.folder.name] += len(data)
                yield data
        self.is_opening = False
        if spool is self.spools[-1]:
            self._arrived_s = None

    def take(self) -> bytes:
        """The pipe's next bytes, once it is readable. None are left once it has ended."""
        spool = self.spools[-1]
        if not (size := self.pipe.move(spool.fileno())):
            spool.note(has_ended=True)
        self.decoded[spool.folder.name] = spool.size
        return spool.read(spool.size - size, spool.size)

    def end_line(self, receive: Callable[[bytes], bool]) -> None:
        """A last line without its end may be whole. If it gives a row, its rest must give none."""
        spool = self.spools[-1]
        if spool.state.given != spool.size and receive(b"\n"):
            spool.note(given=spool.size)

    @property
    def is_long(self) -> bool:
        return self.spools[-1].kept_bytes > _LONG_BYTES

    def settle(self, decoded: dict[str, int], fleet: str) -> None:
        """A backlog has synced the rows up to these offsets."""
        own = self.spools[-1]
        note_decoded(own.folder, decoded.get(own.folder.name, 0))
        if self.is_long:
            own.note(head=head_of(own))
            own.shorten()
        if fleet and fleet != own.state.fleet:
            own.note(fleet=fleet)
