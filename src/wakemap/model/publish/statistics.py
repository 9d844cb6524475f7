"""A stream's recursively updated statistics, and the fine body that has all of them.

For each batch the learner calls `when`, `cover`, `date`, `observe` and `body`.
"""

from collections.abc import Callable
from typing import Self

import msgspec
import numpy as np
from numpy.typing import NDArray

from wakemap.area import Floats
from wakemap.batch import Batch
from wakemap.kernels import codec
from wakemap.model import arrays
from wakemap.model.learn import moments, paths, stamps
from wakemap.model.learn.moments import Ints
from wakemap.model.learn.paths import Entries
from wakemap.model.publish import body as bodies
from wakemap.model.publish import pulses, rounding
from wakemap.model.publish.body import MAX_COMPONENTS, REST, STRAY
from wakemap.model.publish.clock import Clock, Dates, SailedOn, Tick
from wakemap.model.publish.placing import Outside
from wakemap.model.publish.tree import ID_SHIFT, MAX_LEAVES, Passage, Tree
from wakemap.model.publish.watched import Watched, longest_gap_s, told
from wakemap.model.settings import present

_RECUT_BATCHES, _RECUT_M = 16, 200.0  # Sooner than either, little can have changed in a cell.
_NAMING_VESSELS = 4  # A smaller piece has seldom named a pattern, unless it has adopted the id.
_LEARNERS = ["id", "count", "vessels", "adopted", "tag_bytes", "tag"]
_EXTRAS = "x0", "y0", "x1", "y1", *bodies.UNTRACKED


class Component(msgspec.Struct, array_like=True):
    """What the learner says of one pattern's piece in a sector."""

    count: int = 0
    vessels: int = 0
    tag: bytes = b""
    adopted: int = 0

    def inherit(self, gone: "Component") -> None:
        """Takes on the names of one whose rows it is about to get."""
        tags = ((p.tag, bool(p.adopted) or p.vessels >= _NAMING_VESSELS) for p in (self, gone))
        self.tag = stamps.inherit(*tags)
        if gone.adopted and (not self.adopted or gone.count > self.count):
            self.adopted = gone.adopted


def _no_box() -> Ints:
    return np.array([[2**moments.DEPTH - 1] * 2, [0, 0]])


class _State(msgspec.Struct):
    header: bytes
    """Of the last body."""
    components: dict[int, Component] = {}
    tree: Tree = msgspec.field(default_factory=Tree)
    rows: int = 0
    generation: int = 0
    box: Ints = msgspec.field(default_factory=_no_box)
    """(2, 2): the first and last column and row of leaves."""
    untracked: Floats = msgspec.field(default_factory=lambda: np.zeros(3))
    noise: int = 0
    uncut_m: float = 0.0
    """About how far the fastest vessel has sailed since cells were last split."""
    clock: Clock = msgspec.field(default_factory=Clock)
    pulse: pulses.Pulses = msgspec.field(default_factory=pulses.Pulses)


class Statistics:
    """The caller keeps `components`, and so the counts."""

    def __init__(self, after: bytes = b"") -> None:
        """Empty ones, whose steps are numbered on from those of a body."""
        self._state = _State(
            after and bodies.write(after, bodies.components(b""), bodies.rows(b""))
        )
        self._observed: list[moments.Keyed] = []
        self._moved: list[moments.Keyed] = []
        self._born: list[int] = []
        """The components that began with what was moved."""
        self._dated: tuple[Tick, Floats] | None = None
        """The rows' times and weights, while a batch is being folded."""

    def absorb(self, fine: bytes, homes: Ints) -> None:
        """Between batches, adds a body of this generation or an earlier one. Each of its components
        goes to the one that `homes` has at its id, and its cells are taken for exact sums."""
        state, head, records = self._state, bodies.header(fine), bodies.components(fine)
        state.rows += bodies.measurements(fine)
        state.untracked += np.array(head[bodies.UNTRACKED].item())
        for key, count, vessels, adopted, size, tag in records[_LEARNERS].tolist():
            if count:
                kept = state.components.setdefault(int(homes[key]), Component())
                if homes[key] > REST:
                    kept.inherit(Component(count, vessels, tag[:size], adopted))
                    kept.vessels += vessels
                kept.count += count
        lag_s = int(told(records, 0 * records["id"], 1)[2, 0])
        gap_s = longest_gap_s(*np.sum(pulses.vessels(records)[:2], axis=1))
        its = Watched.of(head, records, gap_s)
        rows, homes = bodies.rows(fine).copy(), homes[records["id"]]
        at = records["id"].searchsorted(rows[:, rounding.COMPONENT])
        seconds = np.bincount(at, rounding.restore(rows)[0], len(records)).astype(float)
        clock, book = state.clock, state.pulse.absorb(records, seconds, homes, its)
        if bodies.generation(fine) == state.generation:
            box = np.reshape(head[list(_EXTRAS[:4])].item(), (2, 2))
            state.box[:] = np.minimum(state.box[0], box[0]), np.maximum(state.box[1], box[1])
            state.noise = state.noise or int(head["noise"])
            if head["last_t"] or head["cells"]:
                state.tree.fade(clock.absorb(book, lag_s, records), clock.memory_s)
        rows[:, rounding.COMPONENT], speeds = homes[at], np.zeros((MAX_COMPONENTS, 2))
        speeds[homes] = pulses.speeds(records)
        new = state.tree.absorb(rows, its.seconds, clock.watched.since(its.now))
        state.tree.guess_fading(state.pulse.fading(state.tree.ids[new], clock), speeds, new)
        state.uncut_m = _RECUT_M

    def adjoins(self, fine: bytes) -> bool:
        """Whether a body has watched just before this stream, or just after."""
        its, own = (
            Watched.of(bodies.header(fine), bodies.components(fine)),
            self._state.clock.watched,
        )
        return any(
            own.holds(t, present.GAP_S) or own.holds(t - present.GAP_S)
            for span in its.spans
            for t in span[:2]
        )

    def release(self, fine: bytes) -> None:
        """Takes the rows of a body out of REST, where they have been counted."""
        state, (leaves, held), totals = self._state, self.cells(REST), bodies.totals(fine)
        state.rows -= bodies.measurements(fine)
        state.untracked -= totals.untracked
        self.components[REST].count -= bodies.measurements(fine)
        if not self.components[REST].count:
            del self.components[REST]
        if len(held) and totals.cells[0] < held[0, 0]:
            held *= totals.cells[0] / held[0, 0]
            held[0, 3:5] = totals.cells[1:]
        self._moved.append((_keys(REST, leaves), -held))
        self._file()

    def state(self) -> bytes:
        """Exact, between batches."""
        return arrays.encode(self._state)

    @classmethod
    def restore(cls, state: bytes) -> Self:
        statistics = cls()
        statistics._state = arrays.decode(state, _State)
        return statistics

    @property
    def components(self) -> dict[int, Component]:
        return self._state.components

    @property
    def generation(self) -> int:
        return self._state.generation

    def note_noise(self, m_s: float) -> None:
        """The sensor's is stated anew only if it is well off, since a change costs bytes."""
        steps = m_s / bodies.NOISE_STEP_M_S
        if abs(steps - self._state.noise) > 1 + steps / 10:
            self._state.noise = min(round(steps), bodies.EXTRAS["noise"][1])

    def cells(self, component: int) -> tuple[Ints, Floats]:
        """A component's leaf keys and exact sums."""
        return self._state.tree.leaves_of(component, self._observed + self._moved)

    def succeed(self, other: "Statistics") -> None:
        self._state.clock.succeed(other._state.clock)

    def when(
        self,
        batch: Batch,
        outside: Outside,
        sailed_on: SailedOn,
        new: NDArray[np.bool_] | None = None,
    ) -> Dates:
        """See `Clock.date`."""
        return self._state.clock.date(batch, outside, sailed_on, new)

    def cover(self, batch: Batch, dates: Dates, seconds: Floats) -> int:
        """Takes note of a batch's place, time and size. Returns the stream's time."""
        state = self._state
        state.rows += len(batch)
        if batch.track is None:
            state.untracked += (seconds * [np.ones(len(batch)), batch.vx, batch.vy]).sum(axis=1)
        self._widen(np.array([batch.x, batch.y]))
        self._dated = (tick := state.clock.tick(dates, seconds)), seconds
        state.tree.fade(tick.passed_s, state.clock.memory_s)
        return state.clock.now

    def count(self, rows: int) -> None:
        """Adds rows to REST, with nothing of what they say."""
        self._state.rows += rows
        self.components.setdefault(REST, Component()).count += rows

    def observe(self, ids: Ints, leaves: Ints, sums: Floats) -> None:
        """Absorbs the sums of new rows."""
        self._observed.append((_keys(ids, leaves), sums))

    def date(self, ids: Ints) -> None:
        """Takes note of each new row's component."""
        if self._dated:
            self._state.pulse.observe(ids, *self._dated, self._state.clock)

    def add(self, ids: Ints, leaves: Ints, sums: Floats) -> None:
        """Absorbs the sums of earlier rows, whose negatives take them out of where they were."""
        self._moved.append((keys := _keys(ids, leaves), sums))
        seconds, pulse = _seconds(keys, sums), self._state.pulse
        self._born += np.flatnonzero((seconds > 0) & (pulse.seconds <= 0)).tolist()
        pulse.move(seconds, self._passage.age_s, self._state.clock)

    def merge(self, source: int, target: int) -> None:
        """Moves all of one component into another, which inherits its names."""
        moved, kept = self.components.pop(source), self.components.setdefault(target, Component())
        if target > REST:
            kept.inherit(moved)
        kept.count += moved.count
        kept.vessels += moved.vessels
        leaves, sums = self.cells(source)
        self._moved += [(_keys(source, leaves), -sums), (_keys(target, leaves), sums)]
        self._state.pulse.merge(source, target, self._state.clock)

    def remove(self, component: int) -> None:
        """Of one whose rows have all been moved."""
        leaves, sums = self.cells(component)
        self._moved.append((_keys(component, leaves), -sums))
        self._state.pulse.remove(np.array([component]), self._state.clock)
        del self.components[component]

    def discard(self, generation: int) -> None:
        """Takes all that has been measured out of the map. It stays counted."""
        for key in self.components.keys() - {REST}:
            self.merge(key, REST)
        if self.components:
            self.components[REST].vessels = 0
        self._file()
        state = self._state
        state.generation, state.box, state.clock = generation, _no_box(), Clock()
        state.pulse = pulses.Pulses()

    def body(self, movable: Callable[[], Entries] = paths.no_entries) -> bytes:
        """The next fine body. `movable` gives the ids, leaves and sums that `add` may yet move."""
        state, tree, clock = self._state, self._state.tree, self._state.clock
        # These two come and go with every vessel that enters, which would cost bytes.
        ids = sorted(state.components.keys() | {STRAY, REST})
        held = [state.components.get(key) or Component() for key in ids]
        if sum(own.count for own in held) != state.rows:
            raise ValueError("the components' counts do not add up to the rows")
        new_s, speeds = self._file(), tree.speeds()
        due = len(tree.waiting) >= _RECUT_BATCHES or state.uncut_m >= _RECUT_M
        if due or len(tree.nodes) > bodies.MAX_CELLS:
            self._recut(speeds)
            if len(tree.leaves) > MAX_LEAVES:
                owners, leaves, sums = movable()
                tree.compact(_keys(owners, leaves), sums)

        records = np.zeros(len(ids), bodies.COMPONENT)
        records[_LEARNERS] = [
            (key, p.count, p.vessels, p.adopted, len(p.tag), p.tag)
            for key, p in zip(ids, held, strict=True)
        ]
        live = self._passage.began_s < present.NOW_S
        state.pulse.fill(records, speeds[ids], new_s[ids], live, clock)
        self._dated = None
        step = bodies.position(state.header)[1] + 1
        state.header = codec.guess(state.header, state.rows, step, max(clock.now, 0))
        extras = [*state.box.ravel().tolist(), *map(round, state.untracked.tolist())]
        named = dict(zip(_EXTRAS, extras, strict=True), generation=state.generation)
        named |= {"since_t": clock.since_t, "noise": state.noise}
        return bodies.write(state.header, records, tree.cells(), **named)

    def _file(self) -> Floats:
        """Puts what was observed and moved into the cells. Returns the new seconds, by id."""
        state = self._state
        fresh, due = sum(len(keys) for keys, _ in self._observed), self._observed + self._moved
        if not due:
            return np.zeros(MAX_COMPONENTS)
        keys, sums = moments.joined(due)
        self._observed, self._moved = [], []
        state.tree.add(keys, sums, fresh, self._passage)
        if self._born:
            born, self._born = np.intersect1d(self._born, state.tree.ids), []
            state.pulse.backdate(state.tree.ages_s(), born, state.clock)
        state.uncut_m += float(np.abs(sums[:, 3:5]).max(initial=0))
        return _seconds(keys[:fresh], sums[:fresh])

    @property
    def _passage(self) -> Passage:
        if not self._dated:
            return Passage(0, 0, np.ones(2))
        tick = self._dated[0]
        left = np.exp(-tick.age_s / self._state.clock.memory_s)
        return Passage(tick.age_s + tick.step_s, tick.age_s, left)

    def _recut(self, speeds: Floats) -> None:
        state, tree = self._state, self._state.tree
        state.uncut_m = 0.0
        if (new := tree.recut()).any():
            tree.guess_fading(state.pulse.fading(tree.ids[new], state.clock), speeds, new)
        vessels = np.zeros(MAX_COMPONENTS, np.int64)
        vessels[list(self.components)] = [own.vessels for own in self.components.values()]
        # Amid history, cells may be yet to have their later rows.
        current = self._passage.age_s <= present.GAP_S
        if current and tree.put_to_sleep(state.pulse.patience_s(vessels, state.clock)):
            # A bad sensor may have stretched the box.
            rows = tree.rows[(tree.rows[:, rounding.DORMANT] == 0) & (tree.ids != REST)]
            if len(rows):
                state.box = _no_box()
                self._widen(rounding.restore(rows)[1][:, :2].T)

    def _widen(self, xy: Floats) -> None:
        box, leaves = self._state.box, moments.leaf_index(np.array([xy.min(1), xy.max(1)]))
        box[:] = np.minimum(box[0], leaves[0]), np.maximum(box[1], leaves[1])


def _keys(ids: Ints | int, leaves: Ints) -> Ints:
    return ids << ID_SHIFT | leaves * (ids != REST)


def _seconds(keys: Ints, sums: Floats) -> Floats:
    return np.bincount(keys >> ID_SHIFT, sums[:, 0], MAX_COMPONENTS).astype(float)
