"""The positions that a station asks for, and their days."""

from random import Random
from types import SimpleNamespace

import pytest

from wakemap.history import accounts, summaries
from wakemap.history.lacks import lacks
from wakemap.history.tally import Label, Run, Scope, united
from wakemap.replication import joined


@pytest.mark.parametrize("seed", range(260_000, 260_020))
def test_spans_hold_just_what_is_lacking_and_each_position_has_its_own_days(seed):
    random = Random(seed)
    counts = {stream: random.randrange(9) for stream in range(1, 9)}
    every = [(stream, n) for stream, count in counts.items() for n in range(1, count + 1)]
    held = {its for its in every if random.random() < 0.4}
    dates = {s: [(n, s + n // 4, s + 5) for n in range(2, counts[s] + 1, 3)] for s in counts}
    found = lacks(counts, dates, united(Run(stream, 0, n, n) for stream, n in held))
    asked = [its for span in found.spans for its in every if span.first <= its <= span.last]
    assert asked == [its for its in every if its not in held]
    assert all(every[every.index(span.last) + 1] in held for span in found.spans[:-1])
    days = [max(its for its in dates[s] if its[0] <= n)[1:] for s, n in asked if n > 1]
    assert [its[2:] for its in found.dated for _ in range(its.positions)] == days


def test_dated_positions_leave_other_days_whole_and_undated_ones_do_not():
    head = SimpleNamespace(stream=7, body=b"", settled=False)
    reading = SimpleNamespace(batches=9, repeats=0, heads=[head], mapped=[head], unmapped_rows=0)

    def missing(dates, generation=0):
        known, own = lacks({7: 9}, dates, ()).dated, accounts.Account(generation)
        rows = accounts.missing(own, reading, lambda _: Scope(0, 90, 0, 1, 0), [], range(5), known)
        return rows.tolist()

    assert missing({7: [(1, 1, 1), (6, 3, 8)]}) == [-1, 90, -1, 90, 90]
    assert missing({7: [(2, 1, 1)]}) == [90] * 5
    assert missing({7: [(1, 1, 1)]}, generation=1) == [-1] * 5


def test_a_draft_with_an_unsaved_batch_is_not_admitted_however_many_boots_follow():
    stream = joined(0, 1, 1)
    member = SimpleNamespace(counts_since=lambda *_: {stream: 4, joined(0, 200, 1): 1})
    runs = {last: (Run(stream, 0, 1, last),) for last in (4, 5)}
    labels = {k: Label(0, 0, Scope(0, 0, 0, 1, 0), its, its, 1, {}) for k, its in runs.items()}
    assert [*summaries.admissible(member, 0, labels)] == [4]
