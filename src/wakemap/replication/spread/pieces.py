"""Parts that do not fit a frame.

Such a part is cut into *cells*, and a piece has as many in a row as the frame has room for. Pieces
of one part add up, whoever sends them. A reader that needs the part asks for the cells that it
lacks, since the next sending of a register may be of another version.
"""

import zlib
from collections.abc import Callable
from dataclasses import dataclass, field

from wakemap.replication.spread import frames
from wakemap.replication.spread.frames import Draft, Missing, Piece
from wakemap.replication.spread.neighbours import Neighbour

_CELL_BYTES = 32
_ASKED_CELLS = 384  # Ten frames.
_TRIES = 6  # Without one more piece. Then their sender no longer has them, or has gone.
_QUEUED_TRY = 0.2  # What an ask counts for while its answer may be in a queue.
_MOST_PARTS = 64  # Three for each neighbour on a busy channel.
_MOST_BYTES = 8 << 20  # Only a bound on memory.
_KEPT_S = 30.0


def _every_cell(size: int) -> int:
    return (1 << -(-size // _CELL_BYTES)) - 1


def _lowest(bits: int) -> int:
    return (bits & -bits).bit_length() - 1


@dataclass(slots=True)
class _Cut:
    label: Piece
    data: bytes
    due: int
    """A bit for each cell."""
    active_at: float


class Outbox:
    def __init__(self) -> None:
        self._cut: dict[int, _Cut] = {}

    @property
    def has_more(self) -> bool:
        return any(cut.due for cut in self._cut.values())

    def whole(self, piece: Piece) -> bytes:
        """The part of a piece that it has just sent."""
        return self._cut[piece.blob].data

    def remind(self, blob: int) -> bool:
        """Whether it still has that part. One cell then goes, and its readers ask for the rest."""
        if cut := self._cut.get(blob):
            cut.due = cut.due or 1
        return cut is not None

    def add(
        self,
        part: frames.Part,
        now: float,
        to: list[int],
        version: tuple[int, int, int] | None = None,
    ) -> int:
        """Returns its checksum. Of a part that these have been sent, one cell goes again."""
        blob = zlib.crc32(data := frames.encode_part(part))
        cut = self._cut.pop(blob, None)
        due = cut.due or 1 if cut and {*to} <= {*cut.label.to} else _every_cell(len(data))
        to = sorted({*to, *(cut.label.to if cut else ())})
        kept = [its for its in self._cut.items() if now - its[1].active_at < _KEPT_S]
        self._cut = dict(kept[1 - _MOST_PARTS :])
        self._cut[blob] = _Cut(Piece(blob, len(data), 0, b"", to, version), data, due, now)
        return blob

    def on_missing(self, missing: Missing) -> None:
        if (cut := self._cut.get(missing.blob)) and missing.first * _CELL_BYTES < len(cut.data):
            cut.due |= int.from_bytes(missing.cells) << missing.first & _every_cell(len(cut.data))

    def fill(self, draft: Draft, now: float, with_letters: bool, leaving: int = 0) -> None:
        """With those, or else with registers."""
        for cut in self._cut.values():
            label = cut.label
            while cut.due and bool(label.to) == with_letters:
                room = (draft.room - leaving - len(frames.encode_part(label)) - 5) // _CELL_BYTES
                if room <= 0:
                    return
                first = _lowest(cut.due)
                count = min(_lowest(~(cut.due >> first)), room)
                data = cut.data[first * _CELL_BYTES : (first + count) * _CELL_BYTES]
                draft.add(Piece(label.blob, label.size, first, data, label.to, label.version))
                cut.due, cut.active_at = cut.due >> first + count << first + count, now


@dataclass(slots=True)
class _Begun:
    label: Piece
    missing: int
    sender: Neighbour
    active_at: float
    tries: float = 0
    data: bytearray = field(default_factory=bytearray)


class Inbox:
    def __init__(self, me: int, lacks: Callable[[int, int, int], bool]) -> None:
        self._me, self._lacks = me, lacks
        self._begun: dict[tuple[int, int], _Begun] = {}

    def _is_needed(self, piece: Piece) -> bool:
        return self._lacks(*piece.version) if piece.version else self._me in piece.to

    def _answers(self, sender: Neighbour, now: float) -> bool:
        return self._me in sender.hears and not sender.is_quiet(now)

    def coming(self, now: float) -> set[int]:
        """The keys of the registers whose pieces it is fetching."""
        return {begun.label.version[0] for begun in self._fetched(now) if begun.label.version}

    def _fetched(self, now: float) -> list[_Begun]:
        """Of one register's parts, only that which is nearest to its end."""
        chosen: dict[object, _Begun] = {}
        for name, begun in sorted(self._begun.items(), key=lambda its: its[1].missing.bit_count()):
            if not self._is_needed(label := begun.label):
                del self._begun[name]
            elif begun.missing and begun.tries < _TRIES and self._answers(begun.sender, now):
                chosen.setdefault(label.version[0] if label.version else name, begun)
        return [*chosen.values()]

    def add(self, sender: Neighbour, piece: Piece, now: float) -> frames.Part | None:
        """The part, once this completes it."""
        start, name = piece.first * _CELL_BYTES, (piece.blob, piece.size)
        if start + len(piece.data) > piece.size:
            raise ValueError("a piece beyond its part")
        if not self._is_needed(piece):
            return None
        begun = self._begun.pop(name, None) or _Begun(
            piece, _every_cell(piece.size), sender, now, data=bytearray(piece.size)
        )
        self._begun[name], was_missing = begun, begun.missing
        while len(self._begun) > _MOST_PARTS or sum(size for _, size in self._begun) > _MOST_BYTES:
            del self._begun[next(iter(self._begun))]
        begun.data[start : start + len(piece.data)] = piece.data
        begun.missing &= ~(_every_cell(len(piece.data)) << piece.first)
        if self._me in sender.hears:
            begun.sender, begun.active_at, begun.tries = sender, now, 0
        is_reminder = start + len(piece.data) <= _CELL_BYTES
        if begun.missing or not (was_missing or is_reminder):
            return None
        data = bytes(begun.data)
        if zlib.crc32(data) != piece.blob or isinstance(part := frames.decode_part(data), Piece):
            del self._begun[name]
            raise ValueError("pieces that make no part")
        return part

    def ask(self, draft: Draft, now: float, leaving: int) -> None:
        self._begun = {k: its for k, its in self._begun.items() if now - its.active_at < _KEPT_S}
        for begun in self._fetched(now):
            sender = begun.sender
            has_failed = sender.has_failed(begun.active_at, now, asked=begun.tries > 0)
            has_gone_on = sender.heard_at - begun.active_at > sender.head.beat_s / 2
            if has_failed or (has_gone_on and begun.label.version):
                first = _lowest(begun.missing)
                cells = begun.missing >> first & (1 << _ASKED_CELLS) - 1
                data = cells.to_bytes((cells.bit_length() + 7) // 8)
                if draft.add(Missing(begun.sender.craft, begun.label.blob, first, data), leaving):
                    begun.active_at, begun.tries = now, begun.tries + (has_failed or _QUEUED_TRY)
