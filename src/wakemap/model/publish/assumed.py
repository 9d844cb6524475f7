"""The stays of a caller that says nothing. All such callers of a craft are one source.

It is taken to stand still, and to watch the box around its rows for as long as they go on. A gap
was watched if it is short, or if its vessels were seen to leave. Any other is an *outage*, after
which rows far from the box begin another. But if its rows keep shifting in a way that neither
chance nor their own velocities explain, it moves, and has watched only the discs around them.
"""

import math
from bisect import bisect_right
from itertools import pairwise

import msgspec
import numpy as np

from wakemap.area import Floats
from wakemap.batch import SQUARE_M, Batch
from wakemap.model.publish import stays
from wakemap.model.publish.spans import Span
from wakemap.model.publish.stated import Stated
from wakemap.model.publish.stays import ASSUMED, BOX, LULL, STAY, Table
from wakemap.model.settings import present as settings

_MOST_SPELLS = 96

Box = tuple[int, int, int, int]
"""The first column and row of squares, and the last."""


class _Spell(msgspec.Struct, array_like=True):
    """Rows with no outage or lull between them."""

    first_t: float
    end: float
    box: Box
    usual_s: float
    """The time between a vessel's reports."""
    lead_s: float = -1.0
    """The time that its first rows stand for, once later ones have shown it."""
    faded: tuple[float, float] = 0.0, 0.0
    """The vessel time, faded as it is in sight and as it was recently."""
    duty: float = 1.0
    source: int = stays.SILENT
    opening: bool = False
    """Whether it is the first, whose first rows tell little."""
    closed: bool = False
    """Whether a body has said that an outage followed it."""

    @property
    def start(self) -> float:
        return self.first_t - (self.usual_s if self.lead_s < 0 else self.lead_s)

    @property
    def memory_s(self) -> tuple[float, float]:
        return max(settings.SPEED_S, settings.SPEED_REPORTS * self.usual_s), settings.MEMORY_S[1]

    @property
    def vessels(self) -> tuple[float, float]:
        """In sight at its end, and recently."""
        length_s = self.end - self.start + 1e-3
        pairs = zip(self.faded, self.memory_s, strict=True)
        in_sight, recent = (-faded / m / math.expm1(-length_s / m) for faded, m in pairs)
        return in_sight, recent

    @property
    def saw_them_leave(self) -> bool:
        in_sight, recent = self.vessels
        return in_sight < settings.FEW_VESSELS + settings.FEW_SHARE * recent

    def watches_until(self, t: float) -> bool:
        """Whether it did, if its next rows come then."""
        if self.closed or self.duty < 1:
            return t - self.end <= settings.SLACK_S
        if self.saw_them_leave and not (
            self.opening and self.end - self.first_t < settings.WINDOW_S
        ):
            return t - self.end <= settings.QUIET_S
        missed = settings.MISSED_ROWS / max(self.vessels[0], 1e-9)
        longest_s = max(settings.SLACK_S, self.usual_s * max(missed, settings.SPEED_REPORTS))
        steady = self.end - self.first_t >= settings.STEADY_REPORTS * self.usual_s
        return t - self.end <= (min(longest_s, settings.GAP_S) if steady else settings.GAP_S)

    def take(self, later: "_Spell") -> None:
        """Goes on with one that begins no earlier."""
        if self.lead_s < 0 and later.end > self.first_t:
            second_t = later.first_t if later.first_t > self.first_t else later.end
            self.lead_s = min(second_t - self.first_t, max(self.usual_s, later.usual_s))
        end = max(self.end, later.end)
        if later.end >= self.end:
            self.usual_s, self.closed = later.usual_s, later.closed
        fast, slow = (
            own * math.exp((self.end - end) / m) + its * math.exp((later.end - end) / m)
            for own, its, m in zip(self.faded, later.faded, self.memory_s, strict=True)
        )
        self.end, self.faded, self.box = end, (fast, slow), _union(self.box, later.box)


class _Window(msgspec.Struct, array_like=True):
    """The latest rows."""

    start: float
    end: float
    sums: Floats
    """Of w times 1, x, y, vx, vy, and x x + y y."""
    edges: Floats
    """The greatest x, y, -x and -y."""

    @property
    def vessels(self) -> float:
        return float(self.sums[0]) / (self.end - self.start)

    @property
    def variance(self) -> float:
        _, x, y, _, _, squares = self.sums / self.sums[0]
        return float(squares - x * x - y * y) + 1e4

    def has_shifted_from(self, then: "_Window") -> bool:
        now, was = self.sums / self.sums[0], then.sums / then.sums[0]
        shift = now[1:3] - was[1:3]
        sailed = (now[3:5] + was[3:5]) / 2 * (self.end - then.end)
        chance = self.variance / self.vessels + then.variance / then.vessels
        far = shift @ shift > max(settings.SHIFT_CHANCE * chance, settings.SHIFT_M**2)
        alike = 0.4 < self.variance / then.variance < 2.5
        return bool(far and alike and 4 * (shift - sailed) @ (shift - sailed) > shift @ shift)


class Assumed(msgspec.Struct):
    spells: list[_Spell] = []
    """In order."""
    window: _Window | None = None
    anchor: _Window | None = None
    shifts: float = 0.0
    """How often its rows have shifted, less one for each SHIFT_S."""
    roving: Stated = msgspec.field(default_factory=Stated)
    """What it has watched if it moves."""
    moves: bool = False

    def resumed_t(self, t: Floats) -> Floats:
        """For each row, the end of the outage that its spell began with, or minus infinity."""
        spells, first_t = self.spells, float(t.min())
        at = bisect_right(spells, first_t, key=lambda spell: spell.first_t) - 1
        if at >= 0 and not spells[at].watches_until(first_t):
            return np.full(len(t), first_t)
        broke = at > 0 and not spells[at - 1].watches_until(spells[at].first_t)
        return np.full(len(t), spells[at].first_t if broke else -np.inf)

    def add(self, batch: Batch, seconds: Floats, usual_s: float) -> list[Span]:
        """Returns the times that are now taken as watched around these rows."""
        order, watched = batch.t.argsort(kind="stable"), []
        for at in np.split(order, np.flatnonzero(np.diff(batch.t[order]) > settings.GAP_S) + 1):
            t, x, y = batch.t[at], batch.x[at], batch.y[at]
            box = (int(edge // SQUARE_M) for edge in (x.min(), y.min(), x.max(), y.max()))
            spell = _Spell(float(t[0]), float(t[-1]), tuple(box), usual_s)  # type: ignore[arg-type]
            if t[-1] > t[0]:
                spell.lead_s = min(float(t[t.searchsorted(t[0], "right")] - t[0]), usual_s)
            left = np.exp((t - t[-1] - usual_s / 2)[:, None] / spell.memory_s)
            spell.faded = tuple((seconds[at] @ left).tolist())
            watched.append(self._insert(spell))
        self._follow(batch, seconds, usual_s)
        return watched

    def absorb(self, table: Table, vessels: float, saw_them_leave: bool) -> list[Span]:
        """Adds the stays of a body that had so many vessels recently. Returns as `add` does."""
        self.moves |= bool((table["shape"] == stays.DISC).any())
        self.roving.absorb(stays.Stays(table[table["shape"] == stays.DISC], np.zeros((0, 3))))
        watched = []
        lulls = {stay["start"]: stay["mark"] / 8 for stay in table[table["shape"] == LULL]}
        for stay in table[table["shape"] == BOX]:
            _, _, source, start, end, seconds, x, y, rx, ry, *_ = stay.item()
            box = (
                round(edge / SQUARE_M)
                for edge in (x - rx, y - ry, x + rx - SQUARE_M, y + ry - SQUARE_M)
            )
            duty = 1.0 if seconds > 0.99 * (end - start) - 1 else seconds / (end - start)
            spell = _Spell(start + 1, end, tuple(box), 1.0, 1.0, duty=duty, source=int(source))  # type: ignore[arg-type]
            quiet = end in lulls or (saw_them_leave and end == table["end"].max())
            recent = lulls.get(end, vessels)
            in_sight = 0 if quiet else settings.FEW_VESSELS + recent
            spell.faded = 1.0, 1.0
            spell.faded = in_sight / spell.vessels[0], recent / spell.vessels[1]
            spell.usual_s = 1.0 if quiet else settings.SPEED_S / settings.SPEED_REPORTS
            spell.closed = not quiet and end < table["end"].max()
            watched.append(self._insert(spell))
        return watched

    def saw_them_leave(self, now: float) -> bool:
        """Whether it watches on after its rows up to `now`, though it sends nothing."""
        spells = [spell for spell in self.spells if spell.first_t <= now <= spell.end]
        return bool(spells) and spells[-1].saw_them_leave and not self.moves

    def published(self) -> Table:
        if self.moves:
            return self.roving.table
        rows: list[tuple[float, ...]] = []
        for spell, following in pairwise([*self.spells, None]) if self.spells else ():
            assert spell
            x0, y0, x1, y1 = (SQUARE_M / 2 * edge for edge in spell.box)
            place = (
                x0 + x1 + SQUARE_M / 2,
                y0 + y1 + SQUARE_M / 2,
                x1 - x0 + SQUARE_M / 2,
                y1 - y0 + SQUARE_M / 2,
            )
            start, end = math.floor(spell.start), math.floor(spell.end)
            start = min(start, end - 1)
            rows.append(
                (
                    ASSUMED,
                    BOX,
                    spell.source,
                    start,
                    end,
                    (end - start) * spell.duty,
                    *place,
                    0,
                    0,
                    0,
                    0,
                    0,
                )
            )
            if (
                following
                and spell.watches_until(following.first_t)
                and (until := math.floor(following.start)) > end
            ):
                rows.append(
                    (
                        ASSUMED,
                        LULL,
                        spell.source,
                        end,
                        until,
                        until - end,
                        *place,
                        0,
                        0,
                        0,
                        8 * spell.vessels[1],
                        0,
                    )
                )
        return np.array(rows, STAY)

    def _insert(self, spell: _Spell) -> Span:
        spells, was, spell.opening = self.spells, spell.box, not self.spells
        spells.insert(at := bisect_right(spells, spell.first_t, key=lambda own: own.first_t), spell)
        if at and _joins(spells[at - 1], spell):
            was = spells[at - 1].box
            spells[at - 1].take(spells.pop(at))
            at -= 1
        else:
            was = 0, 0, -1, -1
        while at + 1 < len(spells) and _joins(spells[at], spells[at + 1]):
            spells[at].take(spells.pop(at + 1))
        own, start = spells[at], spells[at].start
        if at and spells[at - 1].watches_until(own.first_t):
            own.box, start = _union(own.box, spells[at - 1].box), min(spells[at - 1].end, start)
        if own.box != was:
            near = [each for each in spells if _are_near(each.box, own.box)]
            for each in near:
                own.box = _union(own.box, each.box)
            for each in near:
                each.box = own.box
        if len(spells) > _MOST_SPELLS:
            self._merge_oldest()
        return own.end - (own.end - start) * own.duty, own.end

    def _merge_oldest(self) -> None:
        """The two of one box that are nearest in time, for their age, keep only their seconds."""
        spells = self.spells

        def cost(at: int) -> tuple[bool, float]:
            a, b = spells[at : at + 2]
            return a.box != b.box, (b.end - a.start) / (spells[-1].end - b.end + 1)

        a, b = spells[at := min(range(len(spells) - 1), key=cost)], spells.pop(at + 1)
        seconds = sum((each.end - each.start) * each.duty for each in (a, b))
        seconds += (b.start - a.end) * a.watches_until(b.first_t)
        a.lead_s = a.first_t - a.start
        a.take(b)
        a.duty = min(seconds / (a.end - a.start), 1)

    def _follow(self, batch: Batch, seconds: Floats, usual_s: float) -> None:
        """Notes where the latest rows lie."""
        first_t, last_t, x, y = float(batch.t.min()), float(batch.t.max()), batch.x, batch.y
        sums = np.array([np.ones(len(x)), x, y, batch.vx, batch.vy, x * x + y * y]) @ seconds
        edges, window = np.array([x.max(), y.max(), -x.min(), -y.min()]), self.window
        if window is None or abs(first_t - window.end) > settings.WINDOW_S + usual_s:
            window = self.window = _Window(
                first_t - min(usual_s, settings.SLACK_S), last_t, sums, edges
            )
        else:
            window.end, window.sums = max(window.end, last_t), window.sums + sums
            window.edges = np.maximum(window.edges, edges)
        if (length_s := window.end - window.start) < max(settings.WINDOW_S, 2 * usual_s):
            return
        self.window = _Window(window.end, window.end, 0 * sums, edges - np.inf)
        half = (window.edges[:2] + window.edges[2:]) / 2
        radius = max(
            *half, min(math.hypot(*half), math.sqrt(2 * window.variance)), settings.SHIFT_M
        )
        radius *= 1 + 1 / (window.vessels + 2)
        stay = ASSUMED, stays.DISC, stays.SILENT, window.start, window.end, length_s
        self.roving.extend(
            np.array([(*stay, *(window.edges[:2] - half), radius, radius, 0, 0, 0, 0, 0)], STAY)
        )

        self.shifts = max(self.shifts - length_s / settings.SHIFT_S, 0.0)
        if window.vessels >= settings.SHIFT_VESSELS and length_s < settings.GAP_S:
            anchor = self.anchor
            fresh = anchor is None or not 0 < window.end - anchor.end < settings.EPISODE_S
            if fresh or (anchor and window.has_shifted_from(anchor)):
                self.anchor, self.shifts = (
                    window,
                    min(self.shifts + (not fresh), settings.MOST_SHIFTS),
                )
        self.moves |= self.shifts > settings.SHIFTS


def _joins(spell: _Spell, later: _Spell) -> bool:
    """A long gap stays a lull of its own if there were too few vessels to be sure of it."""
    if spell.source != later.source or min(spell.duty, later.duty) < 1:
        return False
    thin = spell.vessels[1] < 2 * settings.FEW_VESSELS
    return spell.watches_until(later.first_t) and not (
        thin and later.first_t - spell.end > settings.LEAST_SILENCE_S
    )


def _union(a: Box, b: Box) -> Box:
    return min(a[0], b[0]), min(a[1], b[1]), max(a[2], b[2]), max(a[3], b[3])


def _are_near(a: Box, b: Box) -> bool:
    return max(a[0] - b[2], a[1] - b[3], b[0] - a[2], b[1] - a[3]) <= settings.NEAR_SQUARES
