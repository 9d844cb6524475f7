"""Chooses, among tallies that share calls, those that count most calls and none twice.

After a fork, the tally of each history has the batches that came before it. One of them is taken
whole, and the parts of the others: see `drafts`. Which one is found by trying.
"""

from collections.abc import Hashable, Iterable, Mapping
from typing import TypeVar

from wakemap.history.tally import Label, count

_K = TypeVar("_K", bound=Hashable)


def _stretches(labels: list[Label]) -> list[int]:
    """For each, a bit for every stretch of calls that it has. No tally has a part of a stretch."""
    ends = {(*run[:2], n) for its in labels for run in its.calls for n in (run.first, run.last + 1)}
    bit = {end: 1 << place for place, end in enumerate(sorted(ends))}
    return [
        sum(bit[(*run[:2], run.last + 1)] - bit[run[:3]] for run in its.calls) for its in labels
    ]


def counted(labels: Mapping[_K, Label]) -> set[_K]:
    """Of equal ones, the first in the order of their keys. A later generation comes before all."""
    keys = sorted(labels)  # type: ignore[type-var]
    keys.sort(key=lambda key: (-labels[key].generation, -count(labels[key].calls)))
    calls = _stretches([labels[key] for key in keys])
    ranks = {its: n for n, its in enumerate(sorted({its.generation for its in labels.values()}))}
    worth = [count(labels[key].calls) << 48 * ranks[labels[key].generation] for key in keys]

    def filled(order: Iterable[int]) -> tuple[int, list[int], int]:
        taken, chosen = 0, []
        for one in order:
            if not calls[one] & taken:
                taken |= calls[one]
                chosen.append(one)
        return sum(worth[one] for one in chosen), chosen, taken

    every = range(len(keys))
    best, has_gained = filled(every), True
    while has_gained:
        has_gained = False
        for one in (its for its in every if calls[its] & ~best[2]):
            for rest in every, reversed(every):
                if (tried := filled([one, *best[1], *rest]))[0] > best[0]:
                    best, has_gained = tried, True
    return {keys[one] for one in best[1]}
