"""Holds a record against each promise. It knows the API's contract, and nothing of a craft's code.

Each function yields the breaches of one promise.
"""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from itertools import islice
from math import inf

import msgspec
import numpy as np

from wakemap.lab.chaos import timings
from wakemap.lab.chaos.history import Answer, History, Vector
from wakemap.lab.chaos.record import WATCHED_S, Event
from wakemap.lab.oracle import alike, missums
from wakemap.lab.sums import Expected

CONVERGENCE_S = 30.0
PROGRESS_S = 60.0
FINAL_CALLS = ("status", "patterns", "velocity grid")
_EXAMPLES = 5

Breaches = Iterator[str]


def _never_lost(history: History) -> Breaches:
    floor = history.saved_by(inf)
    for answer in history.answers:
        np.maximum(floor, answer.vector, out=floor)
    for answer in history.last_answers.values():
        if lack := history.shortfall(answer.vector, floor):
            yield f"{answer} ends with {lack}"


def _once(history: History) -> Breaches:
    places = Counter((save.stream, save.n) for save in history.saves if save.n)
    for (stream, n), count in places.items():
        if count > 1 or n <= history.start.version.get(stream, 0):
            yield f"two batches were saved as number {n} of stream {stream}"
    for batch, calls in history.calls.items():
        if (count := sum(bool(call.told("saved")) for call in calls.values())) > 1:
            yield f"batch {batch} was saved by {count} calls"
    calls_made = [call for _, call in history.all_calls()]
    named = sum(len(call.places[1:]) for call in calls_made)
    most = sum(len(call.attempts) - 1 for call in calls_made) if history.marked("fork") else 0
    if not named <= (repeats := _repeats(history)) <= most:
        yield f"reads have {repeats} repeats, and replies named {named} second places"
    for offer, call in history.all_calls():
        if call.told("absent") and history.start.format > 2:
            yield f"a call for batch {offer.batch} was told absent"
        if call.told("saved") and (contrary := call.told("absent", "invalid")):
            yield f"one call for batch {offer.batch} was told saved, and {contrary[0].state}"
        if call.told("saved") and not offer.valid:
            yield f"the invalid batch {offer.batch} was saved"


def _repeats(history: History) -> int:
    return max((a.read.repeats - history.start.repeats for a in history.answers), default=0)


class _Ledger:
    """The rows at each place of each stream. A place that no reply named is a gap."""

    def __init__(self, history: History) -> None:
        self.first = history.vector(history.start.version)
        last = history.saved_by(inf)
        for answer in history.answers:
            np.maximum(last, answer.vector, out=last)
        lengths = last - self.first + 1
        self._offsets = lengths.cumsum() - lengths
        rows = np.zeros(lengths.sum(), np.int64)
        for save in history.saves:
            at = history.streams[save.stream]
            if save.n > self.first[at]:
                rows[self._offsets[at] + save.n - self.first[at]] = save.offer.rows
        self._rows, self._gaps = rows.cumsum(), (rows == 0).cumsum()

    def within(self, vector: Vector) -> tuple[int, Vector]:
        """The saved rows that a version covers, and its gaps in each stream."""
        begin, end = self._offsets, self._offsets + vector - self.first
        return int((self._rows[end] - self._rows[begin]).sum()), self._gaps[end] - self._gaps[begin]


class _Repeated:
    """The saved calls that were made more than once, and so may have a second place."""

    def __init__(self, history: History) -> None:
        calls = history.all_calls() if _repeats(history) else ()
        found = [(offer, call.places) for offer, call in calls if call.attempts[1:] and call.places]
        self._rows = np.array([offer.rows for offer, _ in found], int)
        places = [(i, history.streams[s], n) for i, (_, its) in enumerate(found) for s, n in its]
        self._call, self._stream, self._n = np.array(places, int).reshape(-1, 3).T

    def within(self, vector: Vector) -> tuple[int, int, list[int]]:
        """The calls and rows that a version names twice, and the sizes of those it lacks."""
        times = np.bincount(self._call[vector[self._stream] >= self._n], minlength=len(self._rows))
        again = np.maximum(times - 1, 0)
        return int(again.sum()), int(again @ self._rows), self._rows[times == 0].tolist()


def _measurements(answer: Answer) -> int | None:
    fields = msgspec.json.decode(answer.read.answer)
    if "patterns" in fields:
        return fields["other"] + sum(pattern["measurements"] for pattern in fields["patterns"])
    return fields.get("measurements")


def _exact_counts(history: History) -> Breaches:
    """Every count is the sum of the calls that its version names, each once. A gap holds a repeat,
    a call that is still open, or one whose place was forgotten or is in another history."""
    ledger, repeated = _Ledger(history), _Repeated(history)
    doubtful = [offer.rows for offer, call in history.all_calls() if call.open and offer.valid]
    final = {answer.read.digest for answer in history.last_answers.values()}
    unplaced = [save.offer.rows for save in history.saves if not save.n]
    rows_in_gaps: dict[bytes, int] = {}
    for answer in history.answers:
        if answer.read.call == "status":
            batches = msgspec.json.decode(answer.read.answer)["batches"]
            if batches != (due := answer.vector.sum() - answer.read.repeats):
                yield f"{answer} counts {batches} batches, but its version {due}"
        counted = _measurements(answer)
        if counted is None or (answer.vector < ledger.first).any():
            continue
        rows, gaps = ledger.within(answer.vector)
        twice, rows_twice, elsewhere = repeated.within(answer.vector)
        extra, sizes = (
            counted - history.start.measurements - rows + rows_twice,
            doubtful + elsewhere,
        )
        unnamed = int(gaps.sum()) + twice - answer.read.repeats + history.start.repeats
        if answer.read.digest in final:
            unnamed, extra = unnamed - len(unplaced), extra - sum(unplaced)
        else:
            sizes, elsewhere = sizes + unplaced, elsewhere + unplaced
        if not 0 <= unnamed <= len(sizes):
            yield f"{answer} has {unnamed} batches never told saved; {len(sizes)} are in doubt"
        elif not sum(sorted(sizes)[:unnamed]) <= extra <= sum(sorted(sizes)[::-1][:unnamed]):
            yield f"{answer} is off by {extra:+} measurements, with {unnamed} batches in doubt"
        elif not elsewhere and rows_in_gaps.setdefault(gaps.tobytes(), extra) != extra:
            yield f"{answer} and an earlier read count the same batches differently"


def _exact_statistics(history: History) -> Breaches:
    """In the end, the published cells hold the saved rows' weights and velocities."""
    if history.sums is None:
        if history.start.format > 1:
            yield "the record lacks the sums of the saved rows"
        return
    expected = msgspec.convert(history.sums.expected, Expected, dec_hook=lambda _, v: np.array(v))
    for craft in history.last_answers:
        statuses = [a for a in history.answers_at[craft] if a.read.call == "status"]
        for answer in statuses[-1:]:
            if totals := msgspec.json.decode(answer.read.answer).get("totals"):
                yield from (
                    f"{answer} {p}" for p in missums(expected, history.start.totals, totals)
                )
            elif not history.marked("lost"):
                yield f"{answer} lacks what some streams held back"


def _never_backwards(history: History) -> Breaches:
    previous: dict[str, Answer] = {}
    for answer in history.answers:
        if session := answer.read.session:
            before, previous[session] = previous.get(session, answer), answer
            if lack := history.shortfall(answer.vector, before.vector):
                yield f"{answer} has {lack} as {before} had"
            for craft, its in before.read.finished.items():
                if answer.read.finished.get(craft, {"before": 0})["before"] < its["before"]:
                    yield f"{answer} has finished fewer rounds of {craft} than {before} had"
        if answer.read.save and (
            lack := history.shortfall(answer.vector, history.vector(answer.read.save))
        ):
            yield f"{answer} has {lack} as the save's token asks"


def _own_batches(history: History) -> Breaches:
    """Until it has once answered with all, an image is held only to those that it has saved."""
    for craft, answers in history.answers_at.items():
        saves, floor = history.saves_at[craft][::-1], history.vector({})
        whole_s = defaultdict[float, float](lambda: inf)
        for answer in answers:
            read = answer.read
            while saves and saves[-1].saved_s <= read.started_s:
                at = history.streams[saves[-1].stream]
                floor[at] = max(floor[at], saves.pop().n)
            due = floor
            since_s = history.image_since_s(answer, craft)
            if since_s is not None and read.started_s < whole_s[since_s]:
                if read.started_s > since_s and (answer.vector >= floor).all():
                    whole_s[since_s] = min(whole_s[since_s], read.ended_s)
                own = history.saves_at[craft]
                due = history.vector(
                    {s.stream: s.n for s in own if since_s < s.saved_s <= read.started_s}
                )
            if lack := history.shortfall(answer.vector, due):
                yield f"{answer} has {lack}"


def _events_reflected(history: History) -> Breaches:
    """For as long as the connection lasted, and so the craft did not restart."""
    watches: defaultdict[int, list[Event]] = defaultdict(list)
    for event in history.events:
        watches[event.watch].append(event)
    for events in watches.values():
        last, ahead, floor = events[-1], events[::-1], history.vector({})
        for answer in history.answers_at[last.craft]:
            while ahead and ahead[-1].at_s <= answer.read.started_s:
                np.maximum(floor, history.vector(ahead.pop().version), out=floor)
            if answer.read.ended_s < last.at_s and (
                lack := history.shortfall(answer.vector, floor)
            ):
                yield f"{answer} has {lack} as an event said"


def _digests(history: History) -> Breaches:
    by_digest: dict[str, Answer] = {}
    by_question: dict[tuple[str, str], Answer] = {}
    for answer in history.answers:
        read = answer.read
        twin = by_digest.setdefault(read.digest, answer)
        if (twin.vector != answer.vector).any():
            yield f"{answer} and {twin} have one digest and two versions"
        twin = by_question.setdefault((read.digest, read.call), answer)
        if twin.read.answer != read.answer and not alike(
            msgspec.json.decode(twin.read.answer), msgspec.json.decode(read.answer)
        ):
            yield f"{answer} and {twin} have one digest and two answers"


def _convergence(history: History) -> Breaches:
    last = history.last_answers
    if silent := [craft for craft in history.quiet.craft if craft not in last]:
        yield f"{len(silent)} craft gave no answer at the end, such as {silent[0]}"
    elif len(digests := {answer.read.digest for answer in last.values()}) != 1:
        yield f"{len(last)} craft end with {len(digests)} digests"
    else:
        for mark in (*history.marked("reunion"), history.quiet):
            for craft, wait_s in timings.until_identical(history, mark).items():
                if wait_s > CONVERGENCE_S:
                    yield f"{craft} agreed after {wait_s:.1f} s"
        for craft in history.quiet.craft:
            asked = {a.read.call for a in history.answers_at[craft] if a.read.digest in digests}
            if unanswered := [call for call in FINAL_CALLS if call not in asked]:
                yield f"{craft} did not answer {unanswered[0]} at the end"


def _retirement(history: History) -> Breaches:
    for mark in history.marked("retired"):
        later = [save for save in history.saves if save.sent_s >= mark.at_s]
        unseen = history.vector({save.stream: save.n for save in reversed(later)})
        for craft in mark.craft:
            for save in later:
                if save.offer.craft == craft:
                    yield f"{craft} saved batch {save.offer.batch} after it was retired"
            for answer in history.answers_at[craft]:
                if (answer.vector >= unseen)[unseen > 0].any():
                    yield f"{answer} has a batch from after its retirement"


def _past_days(history: History) -> Breaches:
    """Each saved day is watched once, or is said to be missing. In the end none is."""
    saves = [save for save in history.saves if save.offer.day]
    for answer in history.days:
        for day in (save.offer.day for save in saves if save.saved_s <= answer.since_s):
            share = answer.watched_s.get(day, 0) / WATCHED_S
            if share > 1.05 or (share < 0.95 and day not in answer.missing):
                yield f"a station has {share:.2f} of {day}, and does not say so"
    for last in {answer.since_s: answer for answer in history.days}.values():
        if last.missing:
            yield f"a station never gets {len(last.missing)} days, such as {last.missing[0]}"
    if any(all(its.since_s < save.saved_s for its in history.days) for save in saves):
        yield "no station answers for the last days"


def _progress(history: History) -> Breaches:
    if not history.saves:
        yield "no batch was saved"
    for mark in history.marked("failure"):
        yield f"{', '.join(mark.craft)} {mark.note}"
    for timing, mark, waits in timings.waits(history):
        if mark.kind != "quiet" and (late := [c for c, s in waits.items() if s > PROGRESS_S]):
            yield f"{timing.name}: {len(late)} craft, such as {late[0]}, from {mark.at_s:.1f} s"
    living = set(history.quiet.craft)
    for offer, call in history.all_calls():
        if offer.craft in living and offer.valid and call.open and not call.told("unknown"):
            yield f"{offer.craft} never settled batch {offer.batch}, from {offer.at_s:.1f} s"


PROMISES: dict[str, Callable[[History], Breaches]] = {
    "never lost": _never_lost,
    "saved once": _once,
    "exact counts": _exact_counts,
    "exact statistics": _exact_statistics,
    "never backwards": _never_backwards,
    "own batches": _own_batches,
    "events reflected": _events_reflected,
    "equal digests": _digests,
    "convergence": _convergence,
    "retirement": _retirement,
    "past days": _past_days,
    "progress": _progress,
}


def check(history: History) -> dict[str, list[str]]:
    """The first few breaches of each promise that was broken."""
    found = {name: list(islice(rule(history), _EXAMPLES)) for name, rule in PROMISES.items()}
    return {name: breaches for name, breaches in found.items() if breaches}
