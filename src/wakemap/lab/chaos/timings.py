"""How long the fleet took after each fault, by the record. Polling makes each an upper bound."""

from collections.abc import Callable, Iterator
from dataclasses import dataclass
from itertools import pairwise
from math import inf, isfinite

from wakemap.lab.chaos.history import History
from wakemap.lab.chaos.record import Figure, Mark, MarkKind

Waits = dict[str, float]
"""Seconds, by craft."""


def _until_saved(history: History, mark: Mark) -> Waits:
    def wait_s(craft: str) -> float:
        fresh = (s.saved_s for s in history.saves_at[craft] if s.sent_s >= mark.at_s)
        return next(fresh, inf) - mark.at_s

    return {craft: wait_s(craft) for craft in mark.craft}


def _until_answered(history: History, mark: Mark, caught_up: bool = False) -> Waits:
    floor = history.saved_by(mark.at_s) if caught_up else 0

    def wait_s(craft: str) -> float:
        later = (a for a in history.answers_at[craft] if a.read.started_s >= mark.at_s)
        return next((a.read.ended_s for a in later if (a.vector >= floor).all()), inf) - mark.at_s

    return {craft: wait_s(craft) for craft in mark.craft}


def _until_caught_up(history: History, mark: Mark) -> Waits:
    return _until_answered(history, mark, caught_up=True)


def _longest_save(history: History, mark: Mark) -> Waits:
    """A craft that was offered no batch within the span is timed by its next."""

    def longest_s(craft: str) -> float:
        saves, offers = history.saves_at[craft], history.offers.values()
        later = (o.at_s for o in offers if o.craft == craft and o.valid and o.at_s >= mark.at_s)
        until_s = max(mark.until_s, min(later, default=0))
        during = (s for s in saves if s.saved_s >= mark.at_s and s.offer.at_s <= until_s)
        return max((save.saved_s - save.offer.at_s for save in during), default=inf)

    return {craft: longest_s(craft) for craft in mark.craft}


def _longest_without_a_save(history: History, mark: Mark) -> Waits:
    def longest_s(craft: str) -> float:
        saved = (save.saved_s for save in history.saves_at[craft])
        times = sorted(
            [mark.at_s, mark.until_s, *(s for s in saved if mark.at_s < s < mark.until_s)]
        )
        return max(later - earlier for earlier, later in pairwise(times))

    return {craft: longest_s(craft) for craft in mark.craft}


def _until_last_refusal(history: History, mark: Mark) -> Waits:
    waits = dict.fromkeys(mark.craft, 0.0)
    for offer, call in history.all_calls():
        for refusal in call.told("refused"):
            if offer.craft in waits:
                waits[offer.craft] = max(waits[offer.craft], refusal.ended_s - mark.at_s)
    return waits


def until_identical(history: History, mark: Mark) -> Waits:
    """Until each craft showed the digest that all keep, up to the end or an order to settle.

    Quiet begins after the last save.
    """
    until_s = min((order.at_s for order in history.marked("order")), default=inf)
    answers = {
        craft: [answer for answer in history.answers_at[craft] if answer.read.ended_s < until_s]
        for craft in history.last_answers
    }
    digests = {its[-1].read.digest if its else None for its in answers.values()}
    since_s = mark.at_s
    if mark.kind == "quiet" and history.saves:
        since_s = max(since_s, history.saves[-1].saved_s)

    def wait_s(craft: str) -> float:
        seen_s = inf
        if len(digests) == 1 and craft in history.last_answers:
            for answer in reversed(answers[craft]):
                if answer.read.digest not in digests:
                    break
                seen_s = min(seen_s, answer.read.ended_s)
        return max(seen_s - since_s, 0.0)

    return {craft: wait_s(craft) for craft in mark.craft}


def _until_identical_afterwards(history: History, mark: Mark) -> Waits:
    return until_identical(history, Mark("quiet", mark.until_s, mark.craft))


@dataclass(frozen=True)
class Timing:
    name: str
    after: MarkKind
    measure: Callable[[History, Mark], Waits]
    target_s: float | None


TIMINGS = (
    Timing("fresh saves after a cut", "cut", _until_saved, 3),
    Timing("first save after a restart", "restart", _until_saved, 3),
    Timing("first answer after a restart", "restart", _until_answered, 3),
    Timing("first save after other faults", "recover", _until_saved, None),
    Timing("first answer after other faults", "recover", _until_answered, None),
    Timing("caught up after a heal", "heal", _until_caught_up, 5),
    Timing("identical after a heal", "reunion", until_identical, 5),
    Timing("longest save beside a death", "death", _longest_save, 0.5),
    Timing("longest save beside a slow craft", "slow", _longest_save, 0.5),
    Timing("longest without a save, when starved", "starved", _longest_without_a_save, 60),
    Timing("identical after starving", "starved", _until_identical_afterwards, 30),
    Timing("last refusal after an overload", "relief", _until_last_refusal, 5),
    Timing("caught up once quiet", "quiet", _until_caught_up, 5),
    # This is missed: a stream settles after 6 s of quiet, which changes the digest once more.
    Timing("identical once quiet", "quiet", until_identical, 5),
)


def waits(history: History) -> Iterator[tuple[Timing, Mark, Waits]]:
    for timing in TIMINGS:
        for mark in history.marked(timing.after):
            yield timing, mark, timing.measure(history, mark)


def figures(history: History) -> list[Figure]:
    """The worst case of each timing that the record has, then the figures that it states."""
    worst_s: dict[Timing, float] = {}
    for timing, _, by_craft in waits(history):
        worst_s[timing] = max([worst_s.get(timing, 0.0), *by_craft.values()])
    return [
        Figure(timing.name, value if isfinite(value) else None, "s", timing.target_s)
        for timing, value in worst_s.items()
    ] + history.figures
