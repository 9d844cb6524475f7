"""The time in which a guessed watch may have lapsed, for each component.

A sensor that fails among few vessels, and an excerpt of a file, leave the same rows as a lane that
pauses. So a *lapse* is a pause that is long for its lane, or the part of one that whole files fill.
It excludes the times in which the sensor was *lively*: it had a few vessels in sight, moored or
not, in the same large square.
"""

import msgspec
import numpy as np

from wakemap.area import Floats
from wakemap.batch import Batch, Watch
from wakemap.model.learn.moments import Ints
from wakemap.model.publish import stays
from wakemap.model.publish.body import MAX_COMPONENTS
from wakemap.model.publish.spans import Spans
from wakemap.model.settings import present as settings

_MOST_BLOCKS, _MOST_BREAKS, _SQUARE_BITS = 64, 256, 24
_ABUTTING_S = 0.01


class Lapses(msgspec.Struct):
    """The arrays are by id. Pauses are (n, k, 2), as `pauses` keeps them."""

    earlier_s: Floats = msgspec.field(default_factory=lambda: np.zeros(MAX_COMPONENTS))
    """Those of the pauses that are no longer kept."""
    inherited_t: Floats = msgspec.field(default_factory=lambda: np.zeros(MAX_COMPONENTS))
    """Its pauses up to this time came in bodies, and their lapses are among the earlier ones."""
    longer_s: Floats = msgspec.field(default_factory=lambda: np.full(MAX_COMPONENTS, np.inf))
    """A pause is long if it lasts longer."""
    square: Ints = msgspec.field(default_factory=lambda: np.zeros(MAX_COMPONENTS, np.int64))
    """Of its latest row whose watch was guessed, or 0."""
    lively: dict[int, Spans] = {}
    """By square."""
    blocks: dict[int, float] = {}
    """The vessel time in the latest blocks of GAP_S, by block and square."""
    breaks: list[float] = []
    """Where files begin and end, since the watches of one file abut. The last is its end so far."""

    def watch(self, watch: Watch | None) -> None:
        if watch and watch.seconds and stays.is_file(stays.source_number(watch.source)):
            start, end = float(watch.t - watch.seconds), float(watch.t)
            if self.breaks and abs(self.breaks[-1] - start) < _ABUTTING_S:
                self.breaks[-1] = end
            else:
                self.breaks = [*self.breaks[-_MOST_BREAKS:], start, end]

    def observe(self, ids: Ints, batch: Batch, seconds: Floats) -> None:
        number = stays.source_number(batch.watch.source) if batch.watch else None
        if not (number is None or stays.is_file(number) or stays.may_idle(number)):
            return
        self.square[ids] = squares = stays.tiles_of(batch.x, batch.y, settings.STATION_M)
        keys = (batch.t // settings.GAP_S).astype(np.int64) << _SQUARE_BITS | squares
        keys, at = np.unique(keys, return_inverse=True)
        for key, own in zip(keys.tolist(), np.bincount(at, seconds).tolist(), strict=True):
            self.blocks[key] = own = own + self.blocks.pop(key, 0)
            if own >= settings.LIVELY_VESSELS * settings.GAP_S:
                block, square = divmod(key, 1 << _SQUARE_BITS)
                spans = self.lively.setdefault(square, Spans())
                spans.add(start := float(block * settings.GAP_S), start + settings.GAP_S)
        for key in list(self.blocks)[:-_MOST_BLOCKS]:
            del self.blocks[key]

    def judge(self, ids: Ints, life_s: Floats, seconds: Floats, vessels: Ints) -> None:
        """Sets which pauses are long, from these components' vessel time and distinct vessels."""
        self.longer_s[ids] = settings.MISSED_S * life_s / seconds.clip(1e-9)
        if self.breaks:  # A craft has only its own sector of a file, which is often empty.
            headway_s = life_s / vessels.clip(1)
            headways = np.clip(headway_s / settings.EPISODE_S, *settings.LAPSE_HEADWAYS)
            self.longer_s[ids] = np.maximum(self.longer_s[ids], headways * headway_s)

    def within(self, ids: Ints, pauses: Floats, watched: Spans) -> Floats:
        """(n,): the seconds of these components' lapses, in some of their pauses."""
        is_long = _during(watched, pauses) > self.longer_s[ids, None]
        counts = (self.square[ids, None] > 0) & (pauses[..., 1] > self.inherited_t[ids, None])
        lapses = np.where(is_long[..., None], pauses, self._files_in(pauses))
        lengths_s = np.where(counts, _during(watched, lapses), 0)
        for square in set(self.square[ids[lengths_s.any(axis=1)]].tolist()) & self.lively.keys():
            at = self.square[ids] == square
            lengths_s[at] -= _during(self.lively[square], lapses[at])
        return np.asarray(np.fmax(lengths_s, 0).sum(axis=1))

    def keep(self, ids: Ints, were: Floats, are: Floats, watched: Spans) -> None:
        """Adds the lapses of the pauses that have made room for others."""
        is_kept = (were[:, :, None] == are[:, None]).any(axis=(2, 3))
        self.earlier_s[ids] += self.within(ids, np.where(is_kept[..., None], np.nan, were), watched)

    def merge(self, source: int, target: int) -> None:
        """Pieces of one flow have had the same lapses."""
        for column in self.earlier_s, self.inherited_t, self.square:
            column[target] = column[[source, target]].max()

    def remove(self, key: int) -> None:
        self.earlier_s[key] = self.inherited_t[key] = self.square[key] = 0
        self.longer_s[key] = np.inf

    def absorb(self, homes: Ints, seconds: Floats, last_t: Ints) -> None:
        """Adds those of the components of a body."""
        np.maximum.at(most_s := np.zeros(MAX_COMPONENTS), homes, seconds)
        self.earlier_s += most_s
        np.maximum.at(self.inherited_t, homes, last_t)

    def _files_in(self, pauses: Floats) -> Floats:
        """The part of each from its first break to its last."""
        breaks, (start, end) = np.sort([-np.inf, *self.breaks, np.inf]), np.moveaxis(pauses, -1, 0)
        first = breaks.take(breaks.searchsorted(start - settings.GAP_S), mode="clip")
        last = breaks[breaks.searchsorted(end + settings.GAP_S) - 1]
        first = first.clip(start, end)
        return np.stack([first, last.clip(first, end)], axis=-1)


def _during(spans: Spans, pauses: Floats) -> Floats:
    since_s = spans.since(pauses)
    return np.asarray(since_s[..., 0] - since_s[..., 1])
