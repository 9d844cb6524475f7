"""Notices what the neighbours have and this craft lacks, and asks one of them for it.

All prefer the same helpers, so one answer serves several. Asking waits for what may still be on
its way, and what needs a whole summary is seldom asked for while the channel is full. Steps and
leaps are shortcuts: where they keep failing, it asks for the whole.
"""

from collections import defaultdict
from dataclasses import dataclass, field
from itertools import accumulate, pairwise
from math import inf

from wakemap.kernels import rice
from wakemap.replication.spread import frames
from wakemap.replication.spread.airtime import ROOMY_LOAD, Airtime
from wakemap.replication.spread.neighbours import Neighbour, Neighbours
from wakemap.replication.spread.vectors import Vector
from wakemap.replication.state.landmarks import EVERY
from wakemap.replication.state.replica import LOGGED_STEPS, Entry, Replica
from wakemap.replication.state.streams import FIRST_STREAM_KEY

PATIENCE_S = 0.15  # A relayed step follows its vector within a beat, and most within half of one.
RETRY_S = 0.3  # An ask and its answer. At 0.6 s, 15% loss made freshness 3.6 s, not 2.2.
_FAR_PATIENCE_S = 0.3  # One beat more: a leap that is on its way would be sent twice.
_FAR_RETRY_S = 1.0  # A leap may wait for the helper's airtime, of which it saves up a second.
_MOST_NEAR = 150  # At two bytes each, asks then take a quarter of a frame.
_MOST_NEAR_WHEN_FULL = 3  # Enough for the gaps that loss makes. A backlog's would only queue.
_MOST_FAR = 24  # Of day-old leaps, a few frames: what helpers can answer before the next beat.
_WHOLES_IN_A_JAM = 10  # Awaited at once: a second of the channel.
_FEW_LACKS = 12  # In a jam, three asks in four fail. So few are repeated soon, room or not.
_TRIES_IN_A_JAM = 3  # Of one helper for a whole. A second one would send it again.
_FAR_WHEN_FULL_S = 5.0  # Between such asks. Saves alone can keep a channel full.
_STEPS_TRIES = 7  # At 30% loss each way, all of them fail once in a hundred times.
_SHORTCUTS_FOR_S = 12.0  # Of asking in vain. Then it is no loss that keeps them from working.
_CROWDED_SHARE = 0.1
"""Of that time, which counts where a channel lacks room: an answer may wait there, or collide."""
_PIECES_TRIES = 4  # Without one more piece. Then their sender no longer has them, or has gone.
# Where the asker stands: the low bits of its mark, in the helper's epoch or an earlier one.
# If the helper lacks the steps from there, another may have them; but not at a fourth try.
# One that is far behind gives the low bits of a landmark's number instead, or has none.
_LOW, _EARLIER, _INSISTS, _NOWHERE, _LANDMARK = 255, 256, 512, 1024, 1280
_NO_EPOCH = -1


@dataclass(slots=True)
class _Begun:
    """A part that some pieces have come of."""

    sender: Neighbour
    blob: int
    missing: list[int]
    tries: int = 0


@dataclass(slots=True)
class _Lack:
    version: tuple[int, int]
    since: float
    due_at: float
    tries: int = 0
    is_whole: bool = False
    """Whether it last asked for a whole summary."""
    in_vain_s: float = 0.0
    helpers: set[int] = field(default_factory=set)
    """Those that were asked, since any leap that did not fit."""
    begun: _Begun | None = None
    ceiling: int | None = None
    """The last count that a leap may start from, once one has not fitted."""


class Wants:
    def __init__(self, neighbours: Neighbours, replica: Replica, me: int) -> None:
        self._me = me
        self._neighbours = neighbours
        self._replica = replica
        self.lacks: dict[int, _Lack] = {}
        """By key."""
        self._far_at = -inf

    def behind(self, neighbour: Neighbour, mirror: Vector) -> list[int]:
        """The slots of its vector in which it is ahead."""
        replica = self._replica
        if mirror is neighbour.mirror:
            neighbour.match(replica, mirror)
        own_slots = (
            neighbour.own_slots if mirror is neighbour.mirror else replica.paired(mirror.keys)[0]
        )
        return mirror.ahead_of(replica, own_slots)

    def on_vector(self, neighbour: Neighbour, mirror: Vector, now: float) -> None:
        lacks, keys = self.lacks, mirror.keys
        for slot in self.behind(neighbour, mirror):
            if keys[slot] not in lacks:
                version = mirror.epochs[slot], mirror.marks[slot]
                lacks[keys[slot]] = _Lack(version, now, now + PATIENCE_S)

    def on_gap(self, entry: Entry, mark: int, now: float) -> None:
        self.lacks.setdefault(entry.key, _Lack((entry.epoch, mark), now, now))

    def on_misfit(self, sender: Neighbour, entry: Entry, base: int) -> None:
        """The first such leap may have been for another craft. After that, they lack a landmark."""
        lack = self.lacks.get(entry.key)
        if lack and sender.craft in lack.helpers and base <= entry.n:
            lack.ceiling = entry.n if lack.ceiling is None else min(lack.ceiling, base - 1)
            lack.due_at, lack.helpers = 0, set()

    def on_piece(
        self, sender: Neighbour, key: int, blob: int, missing: list[int], now: float
    ) -> None:
        """It stays with the part that is nearest to its end, for as long as pieces come."""
        lack = self.lacks.get(key)
        if lack is None or sender.is_deaf_to(self._me):
            return
        begun = lack.begun
        if begun is None or begun.blob == blob or len(missing) < len(begun.missing):
            lack.begun = _Begun(sender, blob, missing) if missing else None
            lack.due_at = now + RETRY_S

    def due(
        self, now: float, caught_up: bool, airtime: Airtime
    ) -> list[frames.Wants | frames.Missing]:
        is_tail = airtime.jammed and len(self.lacks) <= _FEW_LACKS
        spare, jammed = airtime.spare or is_tail, airtime.jammed
        orderly = self._neighbours.in_range_of_each_other() if jammed else []
        awaited = sum(lack.is_whole and now < lack.due_at for lack in self.lacks.values())
        wholes = _WHOLES_IN_A_JAM - awaited if jammed else inf
        asks: list[frames.Wants | frames.Missing] = []
        asked: defaultdict[int, dict[int, int]] = defaultdict(dict)
        helpers = sorted(self._neighbours.by_bit.values(), key=Neighbour.as_helper)
        near = _MOST_NEAR if spare else _MOST_NEAR_WHEN_FULL
        far = _MOST_FAR if spare or not caught_up else int(now - self._far_at > _FAR_WHEN_FULL_S)
        far_patience_s = _FAR_PATIENCE_S * caught_up
        for key, lack in list(self.lacks.items()):
            if not self._replica.lacks(key, *lack.version):
                del self.lacks[key]
                continue
            if now < lack.due_at or not (near or far):
                continue
            entry = self._replica.entries.get(key)
            able = [n for n in helpers if n.is_ahead(key, entry)]
            if not able:
                del self.lacks[key]
                continue
            if (begun := lack.begun) and begun.tries < _PIECES_TRIES:
                if near:
                    near, begun.tries = near - 1, begun.tries + 1
                    lack.due_at = now + (2 * RETRY_S if spare else _FAR_RETRY_S)
                    missing = begun.missing[: frames.MOST_MISSING]
                    asks.append(frames.Missing(begun.sender.craft, begun.blob, missing))
                continue
            lack.begun, able = None, [n for n in able if self._me in n.hears] or able
            able = [n for n in able if n in orderly] or able
            if not caught_up:  # It needs more than one helper can send. Other newcomers pick alike.
                able.sort(key=lambda n: hash((key, n.craft)))
            turn = lack.tries // _TRIES_IN_A_JAM if jammed and lack.is_whole else lack.tries
            helper = able[turn % len(able)]
            place = _place(entry, helper.version(key), lack, lack.tries > 2 or not caught_up)
            is_far, is_whole = place >= _NOWHERE, place == _NOWHERE and key >= FIRST_STREAM_KEY
            if is_whole and wholes <= 0:
                continue
            if not (far if is_far else near) or (is_far and now - lack.since < far_patience_s):
                lack.due_at = now + _FAR_PATIENCE_S
                continue
            asked[helper.craft][helper.their_slots[key]] = place
            near, far = near - (not is_far), far - is_far
            lack.is_whole, wholes = is_whole, wholes - is_whole
            lack.tries, self._far_at = lack.tries + 1, now if is_far else self._far_at
            lack.helpers.add(helper.craft)
            far_retry_s = 2 * RETRY_S if is_tail and not is_whole else _FAR_RETRY_S
            retry_s = far_retry_s if is_far else RETRY_S
            lack.in_vain_s += retry_s * (1 if helper.beacon.load <= ROOMY_LOAD else _CROWDED_SHARE)
            lack.due_at = now + retry_s * (1 if spare else 3)
        return asks + [frames.Wants(craft, _pack(places)) for craft, places in asked.items()]

    def read(self, wants: frames.Wants) -> list[tuple[Entry, tuple[int, int]]]:
        """What is asked of this craft, each from where. Without an epoch, steps will not do."""
        gaps, places = rice.unpack(wants.data, 2)
        slots, found = self._replica.slots, []
        for slot, place in zip(accumulate(gaps), places, strict=True):
            if not 0 < slot <= len(slots) or self._replica.keys[slot] != slots[slot - 1].key:
                continue  # It asks an earlier boot, or for a head that has been dropped.
            entry = slots[slot - 1]
            if place >= _NOWHERE:
                number = _unfolded(place, entry.n // EVERY) * (place >= _LANDMARK)
                found.append((entry, (_NO_EPOCH, 2 * EVERY * number)))
                continue
            starts = ((epoch, mark) for epoch, mark, _ in reversed(entry.log))
            fits = (
                s
                for s in starts
                if s[1] & _LOW | _EARLIER * (s[0] != entry.epoch) == place & ~_INSISTS
            )
            start = next(fits, None)
            if start or place >= _INSISTS:
                found.append((entry, start or (_NO_EPOCH, _unfolded(place, entry.mark))))
        return found


def _unfolded(place: int, most: int) -> int:
    """The greatest number with those low bits."""
    return max(most - (most - place & _LOW), 0)


def _place(entry: Entry | None, theirs: tuple[int, int], lack: _Lack, insists: bool) -> int:
    if entry is None or lack.in_vain_s >= _SHORTCUTS_FOR_S:
        return _NOWHERE
    mark, earlier = theirs[1], entry.epoch != theirs[0]
    ambiguous = earlier and lack.tries >= _STEPS_TRIES  # Its low bits may name another epoch's.
    if 0 <= mark - entry.mark <= 2 * LOGGED_STEPS and lack.ceiling is None and not ambiguous:
        return entry.mark & _LOW | _EARLIER * earlier | _INSISTS * insists
    base = entry.landmarks.before(entry.n if lack.ceiling is None else lack.ceiling)
    in_sight = base and 0 <= (mark >> 1) - base < _LOW // 2 * EVERY
    return _LANDMARK | base // EVERY & _LOW if in_sight else _NOWHERE


def _pack(places: dict[int, int]) -> bytes:
    slots = sorted(places)
    return rice.pack([b - a for a, b in pairwise((0, *slots))], [places[slot] for slot in slots])
