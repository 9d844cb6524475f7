"""Bundles of steps that are pushed unasked, and the trees that they follow.

The live craft stand in a ring. Each origin has a tree, and all trees are rotations of one, so a
craft always sends to the same few, and each step crosses its radio once.

A frame names a step by its craft and two bits of its count. The receiver guesses the rest from what
it holds, and a checksum over the full versions tells whether every guess was right.
"""

import zlib
from array import array
from dataclasses import dataclass

from wakemap.replication import rice, wire
from wakemap.replication.part import Part, Shared
from wakemap.replication.registers import USUAL_STEP, Summary, Version

_COUNTS = 4


@dataclass(slots=True)
class Branch:
    to: int
    origins: list[int]
    """The craft whose steps go this way."""
    sent: dict[int, Version]


class Frames(Part):
    def __init__(self, shared: Shared, side: int) -> None:
        super().__init__(shared)
        self._side = side
        self._ring: list[int] = []
        self.levels: list[list[Branch]] = []

    def arrange(self) -> bool:
        """Leaves the silent out of the trees. True if that changed them."""
        members = self._members
        ring = sorted(members.others.difference(members.silent()) | {members.me})
        if ring == self._ring:
            return False
        self._ring, self.levels = ring, []
        at, size, stride = ring.index(members.me), len(ring), 1
        while stride < size:
            hops = range(stride, min(stride * self._side, size), stride)
            behind = [[ring[at - d] for d in range(min(stride, size - hop))] for hop in hops]
            self.levels.append(
                [
                    Branch(ring[(at + hop) % size], origins[::-1], {})
                    for hop, origins in zip(hops, behind, strict=True)
                ]
            )
            stride *= self._side
        self.skip()
        return True

    def skip(self) -> None:
        """Treats all that is held now as sent."""
        entries, latest = self._replica.entries, self._replica.latest
        for branch in (branch for level in self.levels for branch in level):
            keys = (key for craft in branch.origins for key in (craft, latest.get(craft)))
            branch.sent = {key: entries[key].register.version for key in keys if key in entries}

    def pack(self, branch: Branch) -> wire.Frame | None:
        """What is new for a branch. None if some of it cannot go as steps."""
        entries, latest, sent = self._replica.entries, self._replica.latest, branch.sent
        crafts, previous, whole = len(self._members.roster.names), branch.origins[0], True
        gaps, sizes, lows, parts, versions = [], [], [], [], array("q")
        for craft in branch.origins:
            for key in (craft, latest.get(craft, craft)):
                entry = entries.get(key)
                if entry is None or (version := entry.register.version) == sent.get(key):
                    continue
                epoch, n = sent.get(key, (-1, 0))
                sent[key], steps = version, entry.steps_from(epoch, n)
                if steps is None or epoch != version[0] or len(steps) >= _COUNTS:
                    whole = False
                    continue
                for count, step in enumerate(steps, n):
                    gaps.append((craft - previous) % crafts)
                    parts.append(part := step if step[0] else step[1:])
                    # 0 is a heartbeat. The low bit says that the first byte is unusual.
                    sizes.append(0 if key == craft else (len(part) << 1 | (step[0] > 0)) + 1)
                    lows.append(count % _COUNTS)
                    versions.extend((key, epoch, count))
                    previous = craft
        index = rice.pack(gaps, sizes, lows) if gaps else b""
        frame = wire.Frame(branch.origins[0], zlib.crc32(versions), index, b"".join(parts))
        return frame if whole else None

    def unpack(self, frame: wire.Frame) -> bool:
        """Applies a frame. False if this craft lacks what some step starts from."""
        if not frame.index:
            return True
        replica, crafts = self._replica, len(self._members.roster.names)
        craft, at, steps, versions, last = frame.first, 0, [], array("q"), (-1, 0)
        for gap, size, low in zip(*rice.unpack(frame.index, 3), strict=True):
            craft = (craft + gap) % crafts
            entry = replica.entries.get(replica.latest.get(craft, -1) if size else craft)
            if entry is None or isinstance(held := entry.register, Summary) != bool(size):
                return False
            step = frame.steps[at : (at := at + (max(size - 1, 0) >> 1))]
            n = last[1] + 1 if last[0] == held.key else held.n + (low - held.n + 2) % _COUNTS - 2
            last = held.key, n
            steps.append((entry, n, step if size and not size & 1 else USUAL_STEP + step))
            versions.extend((held.key, held.epoch, n))
        if zlib.crc32(versions) != frame.check:
            return False
        complete = True
        for entry, n, step in steps:
            held = entry.register
            if n == held.n:
                replica.apply(held.key, held.epoch, n, [step])
            complete &= n <= held.n
        return complete
