"""Which of a log's base stations tells the time. Some are set wrong, and a few readings stray."""

from collections import defaultdict

import numpy as np

_AGREE_S = 3000.0
"""Under an hour, so that a station on local time disagrees."""


class Stations:
    """They are `heard` throughout a first reading of the log, and then judged."""

    def __init__(self) -> None:
        self.doubted: set[tuple[str, float]] = set()
        self._times: dict[str, list[float]] = defaultdict(list)
        self._allies: dict[str, set[str]] = defaultdict(set)

    def heard(self, name: str, t: float) -> None:
        self._times[name].append(t)
        for other, its in self._times.items():
            if abs(its[-1] - t) < _AGREE_S:
                self._allies[name].add(other)
                self._allies[other].add(name)

    def judge(self, start_t: float | None) -> tuple[str, str]:
        """The station that most agree with, if any fits `start_t`; and a warning."""
        first_t = {}
        for name, times in self._times.items():
            # A reading stands if one of the two before or after it is near.
            ts = np.pad(times, 2, constant_values=np.nan)
            near = np.any([abs(np.roll(ts, by) - ts) < _AGREE_S for by in (-2, -1, 1, 2)], 0)[2:-2]
            self.doubted |= {(name, t) for t in np.compress(~near & near.any(), times)}
            first_t[name] = times[near.argmax()]
        fit = [name for name, t in first_t.items() if abs(t - (start_t or t)) < _AGREE_S]
        if first_t and not fit:
            self.doubted |= {(name, t) for name, times in self._times.items() for t in times}
        leader, note = max(fit, key=lambda name: len(self._allies[name]), default=""), ""
        if self.doubted:
            name, t = min(self.doubted)
            by = "its other times" if fit else "--start-time"
            note = f"The time {np.datetime64(int(t), 's')} in {name} disagrees with {by}: not used."
        return leader, note
