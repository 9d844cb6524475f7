"""The origin's side of the model: folds batches into one stream's body."""

from collections.abc import Callable, Iterable

import numpy as np

from wakemap.area import Floats
from wakemap.batch import Batch
from wakemap.model import resume
from wakemap.model._tracks import CONFIRMED_HITS
from wakemap.model.fuse import names
from wakemap.model.fuse.pieces import FIRST_PIECE
from wakemap.model.learn.atoms import NO_VESSEL, Atoms
from wakemap.model.learn.mixture import MAX_TABLES, Mixture
from wakemap.model.learn.moments import Ints
from wakemap.model.publish import body as bodies
from wakemap.model.publish.statistics import REST, STRAY, Component, Statistics

NAMED_VESSELS = 2
SWEEP_EVERY = 8
_PATIENCE = 4
_VESSEL_STEPS = np.array([0, 1, 2, 3, 4, 6, 8, 10, 12, 16, 24, *2 ** np.arange(5, 31)])
"""A component's vessels are published in these steps, so that few updates change them."""


class Learner:
    """Resumes from the published body alone.

    `replica` gives the bodies that the craft holds. It is called only to date a new component.
    """

    def __init__(self, body: bytes = b"", replica: Callable[[], Iterable[bytes]] = tuple) -> None:
        self._statistics = Statistics(body)
        self._atoms = Atoms()
        self._replica = replica
        self._stamp = self._unswept = 0
        self._settled_vessels = np.zeros(FIRST_PIECE + MAX_TABLES, np.int64)
        self._mixture = Mixture()
        self._resumed = body
        """Until the first batch, the body to go on from."""

    def fold(self, batch: Batch) -> bytes:
        """Counts a batch, and returns the new body.

        Most batches hold only known vessels that sail on. Those are counted and summed, and the
        rest of the work is left to a sweep every few batches.
        """
        news, t = self._atoms.follow(batch), self._statistics.cover(batch)
        self._unswept += 1
        # News is work enough for one batch, so a sweep gives way to it for a while.
        sweep = self._unswept >= SWEEP_EVERY + _PATIENCE * news
        if self._resumed:
            self._resume(self._resumed, t)
        elif news or sweep:
            news |= self._regroup(sweep, t)
            self._describe(t)
        else:
            self._count(t)
        return self._statistics.publish(busy=news, wait=sweep and not news)

    def _resume(self, body: bytes, t: float) -> None:
        """Takes up the body's pieces, now that a batch has shown which vessels are in sight."""
        atoms, summary, self._resumed = self._atoms, bodies.read(body), b""
        past = resume.recall(summary, atoms.table, atoms.tracker.interval_s)
        atoms.hold(past.table)
        atoms.paths.restore(*past.paths)
        self._statistics.add(*past.credit)
        self._mixture.settle(past.settled, past.seats)
        self._mixture.learn_scales(atoms.tracker.segments(), past.table["seat"])
        self._settled_vessels[summary.components["id"]] = summary.components["vessels"]
        self._regroup(False, t)
        if resume.is_recent(summary, t):  # Then the vessels in sight have been counted already.
            self._settled_vessels -= np.minimum(self._vessels(atoms.table), self._settled_vessels)
        self._describe(t)

    def _regroup(self, sweep: bool, t: float) -> bool:
        """Gives every atom its component. Returns whether a component began or ended."""
        atoms, before = self._atoms, set(self._statistics.components)
        self._unswept = 0 if sweep else self._unswept
        segments = atoms.tracker.segments()
        self._refile(self._assign(segments, sweep), t)
        atom, leaves, sums = atoms.paths.seal()
        self._add(atoms.table["filed"][atom], leaves, sums)
        self._settle(segments)
        return before != self._statistics.components.keys()

    def _assign(self, segments: Floats, sweep: bool) -> Ints:
        """Seats the moving atoms. Returns the component of every atom."""
        table = self._atoms.table
        home = np.full(len(table), REST)
        moving = self._atoms.moving(segments).nonzero()[0]
        seats = table["seat"][moving]
        if len(moving):
            changed = table["touched"][moving] == self._atoms.tracker.folds
            confirmed = self._atoms.confirmed[moving]
            trust = (table["trust"] / table["rows"])[moving]
            self._mixture.lone_may_found = not self._atoms.tracking
            merges = self._mixture.step(segments[moving], seats, confirmed, changed, trust, sweep)
            for source, target in merges:
                self._merge(source + FIRST_PIECE, target + FIRST_PIECE if target >= 0 else STRAY)
        table["seat"] = -1
        table["seat"][moving] = seats
        home[moving] = np.where(seats >= 0, seats + FIRST_PIECE, STRAY)
        return home

    def _merge(self, source: int, target: int) -> None:
        components = self._statistics.components
        if source in components:
            moved = components[source]
            kept = components.setdefault(target, Component(0, moved.first_t, moved.last_t))
            if target != STRAY:
                kept.tag = names.inherit(kept.tag, moved.tag)
            self._statistics.merge(source, target)
            filed = self._atoms.table["filed"]
            filed[filed == source] = target
        self._settled_vessels[target] += self._settled_vessels[source]
        self._settled_vessels[source] = 0

    def _refile(self, home: Ints, t: float) -> None:
        """Moves the statistics and the counts of atoms that changed component, and counts."""
        table, components = self._atoms.table, self._statistics.components
        filed = table["filed"].copy()
        table["filed"] = home
        moved = (filed != home) & (filed >= 0)
        if not moved.any():
            self._count(t)
            return
        atom, leaves, sums = self._atoms.paths.of(moved)
        self._add(filed[atom], leaves, -sums)
        self._add(home[atom], leaves, sums)
        lost = np.bincount(filed[moved], table["counted"][moved])
        table["counted"][moved] = 0
        self._count(t)
        for key in np.flatnonzero(lost).tolist():
            components[key].count -= int(lost[key])
            if components[key].count == 0:
                heir = int(np.bincount(home[moved & (filed == key)]).argmax())
                if heir >= FIRST_PIECE and heir in components:
                    components[heir].tag = names.inherit(components[heir].tag, components[key].tag)
                self._statistics.remove(key)
                self._settled_vessels[key] = 0

    def _count(self, t: float) -> None:
        """Adds the rows that no component has counted to those of their atoms."""
        components = self._statistics.components
        for key, (rows, first_t, last_t) in self._atoms.tracker.tally().items():
            # One scan is one time. A component whose last second is not its stream's costs bytes.
            last = int(t if t - last_t < 1 else last_t)
            component = components.get(key)
            if component is None:
                component = components[key] = Component(0, int(first_t), last)
            component.count += rows
            component.first_t = min(component.first_t, int(first_t))
            component.last_t = max(component.last_t, last)

    def _add(self, ids: Ints, leaves: Ints, sums: Floats) -> None:
        moving = ids != REST
        self._statistics.add(ids[moving], leaves[moving], sums[moving])

    def _vessels(self, table: np.ndarray) -> Ints:
        """How many distinct vessels each component has among these atoms."""
        size = len(self._settled_vessels)
        pairs = table["vessel"] * size + table["filed"]
        least_hits = CONFIRMED_HITS if self._atoms.tracking else 0
        pairs = pairs[(table["hits"] >= least_hits) & (table["vessel"] != NO_VESSEL)]
        return np.bincount(np.fromiter(set(pairs.tolist()), np.int64) % size, minlength=size)

    def _describe(self, t: float) -> None:
        """Updates each piece's vessels, and stamps those that have come to hold enough."""
        vessels = self._settled_vessels + self._vessels(self._atoms.table)
        steps = _VESSEL_STEPS[np.searchsorted(_VESSEL_STEPS, vessels, "right") - 1].tolist()
        dated = False
        for key, component in self._statistics.components.items():
            if key < FIRST_PIECE:
                component.vessels = 0
                continue
            component.vessels = steps[key]
            if not component.tag and component.vessels >= NAMED_VESSELS:
                if not dated:
                    self._stamp = max(self._stamp, names.fleet_stamp(self._replica(), t))
                    dated = True
                self._stamp += 1
                component.tag = self._stamp.to_bytes(names.STAMP_BYTES)

    def _settle(self, segments: Floats) -> None:
        """Lets go of the oldest atoms. Their rows stay where they are for good."""
        old = self._atoms.overdue()
        if old is not None:
            table = self._atoms.table
            self._mixture.settle(segments[old], table["seat"][old])
            self._settled_vessels += self._vessels(table) - self._vessels(table[~old])
            self._atoms.drop(old)
