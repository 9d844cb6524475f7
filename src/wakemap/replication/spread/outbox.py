"""Fills frames with parts. What does not fit a turn waits for the next, the longest last."""

from collections.abc import Sequence
from math import inf

from wakemap.replication.spread import frames
from wakemap.replication.spread.turns import FRAME_BYTES

LONG_BYTES = 200  # Half a usual turn.
_TAG_BYTES = 7


class Outbox:
    def __init__(self, tag: int) -> None:
        self._waiting: dict[bytes, tuple[list[bytes], Sequence[int]]] = {}
        """By part: what is left of it, and who needs a pairwise tag on that."""
        self._serial, self._tag = 0, tag
        self._change = b"", tag

    @property
    def size(self) -> int:
        return sum(len(piece) for pieces, _ in self._waiting.values() for piece in pieces)

    @property
    def changing(self) -> bool:
        """The neighbours have yet to hear all of the newest vector."""
        return self._change[0] in self._waiting

    @property
    def writing(self) -> bool:
        """A long letter is under way."""
        return any(to and len(part) > LONG_BYTES for part, (_, to) in self._waiting.items())

    def add(self, part: bytes, to: Sequence[int] = ()) -> None:
        self._waiting.setdefault(part, ([*frames.pieces(part)], to))

    def follow(self, change: bytes, tag: int) -> None:
        """Frames bear this tag once that part has gone."""
        self._change = change, tag

    def take(self, steps: bytes, room: float, lead: bytes = b"") -> list[tuple[bytes, list[int]]]:
        """Frames and their audiences, for that much air time. Steps and `lead` cannot wait."""
        if room < inf:
            by_size = sorted(self._waiting.items(), key=lambda item: sum(map(len, item[1][0])))
            self._waiting = dict(by_size)
        if lead:
            self._waiting = {lead: ([lead], ()), **self._waiting}
        taken: list[tuple[bytes, list[int]]] = []
        while True:
            room -= FRAME_BYTES + len(steps)
            parts, audience = self._fill(frames.ROOM_BYTES - len(steps), room, not taken)
            if parts or steps:
                self._serial += 1
                frame = frames.encode(self._tag, self._serial, steps, parts)
                taken.append((frame, sorted(audience)))
            if not self.changing:
                self._change = b"", self._change[1]
                self._tag = self._change[1]
            if not (parts or steps):
                return taken
            room, steps = room - sum(map(len, parts)) - _TAG_BYTES * len(audience), b""

    def _fill(self, in_frame: int, in_turn: float, first: bool) -> tuple[list[bytes], set[int]]:
        """Only the end of a turn cuts a piece. Its first frame takes something in any case."""
        parts: list[bytes] = []
        audience: set[int] = set()
        for key, (pieces, to) in list(self._waiting.items()):
            while pieces:
                wider = audience.union(to)
                left = in_turn - _TAG_BYTES * len(wider)
                if len(wider) > frames.MOST_TAGS or min(len(pieces[0]), left) > in_frame:
                    return parts, audience
                if len(pieces[0]) > left:
                    if left < frames.LEAST_CUT_BYTES and (parts or not first):
                        return parts, audience
                    pieces[:1] = frames.cut(pieces[0], int(left))
                parts.append(piece := pieces.pop(0))
                audience, in_frame, in_turn = wider, in_frame - len(piece), in_turn - len(piece)
            del self._waiting[key]
        return parts, audience
