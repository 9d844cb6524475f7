"""What the bytes on the air are for, from what each craft says that it sends."""

from collections import defaultdict
from collections.abc import Mapping

import numpy as np
from msgspec import Struct

_KBIT = 8 / 1000


class Share(Struct):
    """Of one kind of content, in kbit/s."""

    busiest_channel: float
    mean_channel: float
    busiest_craft: float


class Itemised:
    """Craft go by their peer hosts."""

    def __init__(self) -> None:
        self._sent = defaultdict[str, list[tuple[float, Mapping[str, float]]]](list)
        self._reach: list[tuple[float, Mapping[str, list[str]]]] = []

    def on_sent(self, host: str, at_s: float, by_part: Mapping[str, float]) -> None:
        """The bytes of its boot so far. A craft that is off has none."""
        self._sent[host].append((at_s, by_part))

    def on_reach(self, at_s: float, heard_by: Mapping[str, list[str]]) -> None:
        self._reach.append((at_s, heard_by))

    def shares(self, from_s: float, until_s: float) -> dict[str, Share]:
        """By part, the largest first."""
        parts = sorted({part for its in self._sent.values() for _, sent in its for part in sent})
        reach = [its for its in self._reach if from_s <= its[0] <= until_s]
        if not (parts and reach[1:]):
            return {}
        times_s, index = [at_s for at_s, _ in reach], {h: i for i, h in enumerate(reach[-1][1])}
        sent = np.diff([self._totals(host, parts, times_s) for host in index])
        load = sent.sum(axis=2)
        for second, (_, heard_by) in enumerate(reach[:-1]):
            for host, readers in heard_by.items():
                load[[index[reader] for reader in readers]] += sent[index[host], :, second]
        load, own = (its * _KBIT / (times_s[-1] - times_s[0]) for its in (load, sent.sum(axis=2)))
        columns = load[load.sum(axis=1).argmax()], load.mean(axis=0), own[own.sum(axis=1).argmax()]
        rows = sorted(zip(np.array(columns).T.tolist(), parts, strict=True), reverse=True)
        return {part: Share(*row) for row, part in rows if any(row)}

    def _totals(self, host: str, parts: list[str], times_s: list[float]) -> list[np.ndarray]:
        """By part and time, over all of its boots."""
        samples = self._sent.get(host) or [(0.0, {})]
        values = np.array([[sent.get(part, 0) for part in parts] for _, sent in samples])
        steps = np.diff(values, axis=0, prepend=0)
        totals = np.cumsum(np.where((steps < 0).any(axis=1, keepdims=True), values, steps), axis=0)
        return [np.interp(times_s, [at_s for at_s, _ in samples], its) for its in totals.T]
