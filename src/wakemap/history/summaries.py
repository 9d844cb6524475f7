"""What the past reads of a craft's summaries."""

from collections.abc import Callable, Mapping
from datetime import date

from wakemap import model
from wakemap.history.grid import Grid
from wakemap.history.tally import Label, Scope
from wakemap.replication import Face, Reading, round_of

Describe = Callable[[bytes], Scope]
"""Of a body. It does not know its positions, and only a fine one has all its dates."""

_ROUNDING_S = 60
"""A body's dates may be off by so much."""
NO_DAYS, ALL_DAYS = (1, 0), (0, date.max.toordinal())


def describe(grid: Grid, body: bytes) -> Scope:
    first_t, last_t = model.dates(body) if body else NO_DAYS
    days = grid.day(max(first_t - _ROUNDING_S, 0)), grid.day(last_t + _ROUNDING_S)
    counts = model.measurements(body), model.generation(body)
    return Scope(0, *counts, *(days if first_t <= last_t else NO_DAYS))


def positions(reading: Reading | None) -> int:
    return reading.batches + reading.repeats if reading else 0


def head(reading: Reading, of_body: Describe) -> Scope:
    """Of all the heads that a read counts."""
    found = {its.stream: of_body(its.body) for its in reading.heads}
    days = ALL_DAYS
    if all(its.settled and not its.chain.coarse for its in reading.heads):
        spans = [its[-2:] for its in found.values() if its[-2:] != NO_DAYS] or [NO_DAYS]
        days = min(first for first, _ in spans), max(last for _, last in spans)
    rows = sum(found[its.stream].rows for its in reading.mapped) + reading.unmapped_rows
    return Scope(positions(reading), rows, max(its.generation for its in found.values()), *days)


def admissible(member: Face, craft: int, labels: Mapping[int, Label]) -> dict[int, Label]:
    """Those of that craft's tallies of which a member counts all positions."""
    oldest = min((round_of(its.first[0]) for its in labels.values()), default=None)
    counts = member.counts_since(craft, oldest) or {}
    return {
        key: label
        for key, label in labels.items()
        if all(run.last <= counts.get(run.stream, 0) for run in label.positions)
    }
