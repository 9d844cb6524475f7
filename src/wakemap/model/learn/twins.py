"""Two sensors of one craft that state no watch may see a vessel under two ids: *twins*.

Tracks that have come in one batch are of one *caller*. Twins are of different callers, and lie
together, well apart from all others. That may be chance, so each new track is judged once, if
another caller has been heard near it between two of its own rows. While twins are the rule, the
younger is weighed under the id of the older, so each second of their vessel is paid for once.
"""

import msgspec
import numpy as np
from numpy.typing import NDArray

from wakemap.area import KNOT_M_S, Floats
from wakemap.batch import Batch
from wakemap.model.learn.moments import Ints
from wakemap.model.publish.stays import matches

_Mask = NDArray[np.bool_]
_TRACK = np.dtype(
    [
        *((name, "<i8") for name in ("id", "number", "caller")),  # Callers may use the same ids.
        *((name, "<i8") for name in ("key", "vessel")),  # The id and number of its oldest twin.
        *((name, "<i8") for name in ("heard", "before")),  # The numbers of its last two batches.
        *((name, "<c16") for name in ("place", "velocity")),
        ("t", "<f8"),
        ("judged", "?"),
    ]
)
_MOST_TRACKS, _LONGEST_S = 1024, 180
_SAME_M, _NEAR_M, _CLEARER = 80, 400, 3
_SAIL_S, _ASTRAY_M_S = 15.0, 1.0
"""Velocities differ by the way that they make in this time. A reckoning errs at this rate."""
_MOST_TWINS = 3
_SURE, _SUREST, _AGAINST = 8, 24, 2
"""The verdicts for twins, less so many times those against."""


class Twins(msgspec.Struct):
    tracks: NDArray[np.void] = msgspec.field(default_factory=lambda: np.zeros(0, _TRACK))
    """Of vessels under way, each with its last row, in order of their last batch."""
    batches: int = 0
    numbered: int = 0
    evidence: int = 0

    def joined(self, batch: Batch) -> Ints:
        """The id to weigh each row under."""
        ids = np.asarray(batch.track)
        own, others = self._followed(batch)
        near = others[others["caller"] != own["caller"][0]] if len(own) else own
        near = near[abs(near["t"] - batch.t.max()) < _LONGEST_S + np.ptp(batch.t)]
        if len(near):
            off_m = _off_m(own[:, None], near)
            twins = _twins(off_m, near["caller"])
            if (
                len(own) > 1 or own["caller"][0] in others["caller"]
            ):  # Else it may be just a vessel.
                self._judge(own, near["heard"] > own["before"][:, None], off_m < _NEAR_M, twins)
            if self.evidence >= _SURE:
                _pair(own, near, np.where(twins, off_m, np.inf))
        self.tracks = np.concatenate([others, own])[-_MOST_TRACKS:]
        keys, (row, at) = ids.copy(), matches(own["id"], ids)
        keys[row] = own["key"][at]
        return keys

    def _followed(self, batch: Batch) -> tuple[NDArray[np.void], NDArray[np.void]]:
        """The batch's tracks in order of id, and all others."""
        self.batches += 1
        rows = batch[(-batch.t).argsort(kind="stable")]
        rows = rows[np.hypot(rows.vx, rows.vy) >= KNOT_M_S]
        ids, last = np.unique(np.asarray(rows.track), return_index=True)
        own, rows, tracks = np.zeros(len(ids), _TRACK), rows[last], self.tracks.copy()
        own["id"] = own["key"] = ids
        own["number"] = own["vessel"] = self.numbered + np.arange(1, len(ids) + 1)
        own["heard"], self.numbered = self.batches, self.numbered + len(ids)
        own["t"], own["place"], own["velocity"] = (
            rows.t,
            rows.x + 1j * rows.y,
            rows.vx + 1j * rows.vy,
        )
        known, at = pairs = np.array(matches(ids, tracks["id"]))
        known, at = pairs[:, _off_m(own[at], tracks[known]) < _NEAR_M]
        for name in "number", "caller", "key", "vessel", "heard", "judged":
            own[name][at] = tracks[name][known]
        tracks["caller"][np.isin(tracks["caller"], tracks["caller"][known])] = self.batches
        own["before"] = own["heard"]
        own["caller"] = own["heard"] = self.batches
        return own, np.delete(tracks, known)

    def _judge(self, own: NDArray[np.void], between: _Mask, near: _Mask, twins: _Mask) -> None:
        due = ~own["judged"] & (between & near).any(axis=1)
        verdicts = np.where((between & twins).any(axis=1), 1, -_AGAINST)[due]
        self.evidence = min(max(self.evidence + int(verdicts.sum()), 0), _SUREST)
        own["judged"] |= between.any(axis=1)


def _twins(off_m: Floats, callers: Ints) -> _Mask:
    """For each track, its few nearest, if no two are of one caller and the next is much farther."""
    order, reach_m = off_m.argsort(axis=1)[:, : _MOST_TWINS + 1], np.full(len(off_m), -1.0)
    nearest_m = np.c_[np.take_along_axis(off_m, order, axis=1), np.full(len(off_m), np.inf)]
    for k in range(min(_MOST_TWINS, order.shape[1])):
        apart = nearest_m[:, k] < np.minimum(_SAME_M, nearest_m[:, k + 1] / _CLEARER)
        apart &= np.diff(np.sort(callers[order[:, : k + 1]])).all(axis=1)
        reach_m[apart] = nearest_m[apart, k]
    return np.less_equal(off_m, reach_m[:, None])


def _pair(own: NDArray[np.void], others: NDArray[np.void], off_m: Floats) -> None:
    """Gives single tracks the keys of older ones, the nearest pairs first."""
    at, twin = ((others["vessel"] < own["vessel"][:, None]) & (off_m < _SAME_M)).nonzero()
    single = own["vessel"][at] == own["number"][at]
    for _, one, other in sorted(
        zip(off_m[at, twin][single], at[single], twin[single], strict=True)
    ):
        if (
            own["vessel"][one] == own["number"][one]
            and others["vessel"][other] not in own["vessel"]
        ):
            own["key"][one], own["vessel"][one] = others["key"][other], others["vessel"][other]


def _off_m(a: NDArray[np.void], b: NDArray[np.void]) -> Floats:
    """How far apart tracks are by dead reckoning, scaled down as that gets less sure."""
    later_s = a["t"] - b["t"]
    way = a["place"] - b["place"] - (a["velocity"] + b["velocity"]) / 2 * later_s
    off_m = np.hypot(abs(way), _SAIL_S * abs(a["velocity"] - b["velocity"]))
    off_m /= np.hypot(1, _ASTRAY_M_S * later_s / _SAME_M)
    return np.where(abs(later_s) < _LONGEST_S, off_m, np.inf)
