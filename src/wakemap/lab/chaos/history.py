"""A record in memory, with version vectors as arrays.

A finished stream gets the greatest count that the record ever names for it. What is then left of
its craft's finished batches goes into one more entry, which is below 0 if some were lost.
An image may begin a stream in a round that is finished. An earlier answer has none of that one.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from functools import cache, cached_property
from itertools import chain
from math import inf

import msgspec
import numpy as np
from numpy.typing import NDArray

from wakemap.client import is_finished
from wakemap.errors import WakemapError
from wakemap.lab.chaos import record
from wakemap.lab.chaos.record import Days, Event, Figure, Mark, Offer, Read, Start, Sums, Write

Vector = NDArray[np.int32]


@dataclass(slots=True)
class Call:
    """Every attempt at one feed and number with one batch, in the order of the replies."""

    attempts: list[Write] = field(default_factory=list)

    def told(self, *states: str) -> list[Write]:
        return [attempt for attempt in self.attempts if attempt.state in states]

    @property
    def places(self) -> list[tuple[str, int]]:
        """Two histories may both hold it. A repeat that is told no `n` names none."""
        return list(dict.fromkeys((each.stream, each.n) for each in self.told("saved") if each.n))

    @property
    def open(self) -> bool:
        """It may have been counted, and no reply has said whether."""
        is_settled = self.told("saved", "absent")
        return bool(self.told("", "pending", "unknown")) and not is_settled


@dataclass(frozen=True, slots=True)
class Save:
    offer: Offer
    craft: str
    """The one that said so."""
    stream: str
    n: int
    sent_s: float
    """When the call that saved it was first made."""
    saved_s: float


@dataclass(slots=True)
class Answer:
    """A read that succeeded. `vector` has an entry for each of `History.streams`."""

    read: Read
    vector: Vector

    def __str__(self) -> str:
        return f"{self.read.craft}'s {self.read.call} at {self.read.ended_s:.2f} s"


class History:
    def __init__(self, lines: Iterable[record.Line]) -> None:
        lines = iter(lines)
        start = next(lines, None)
        if not isinstance(start, Start) or start.format > record.FORMAT:
            raise WakemapError("the record is empty, or from a newer version of wakemap")
        self.start = start
        self.streams = {stream: at for at, stream in enumerate(start.version)}
        self.offers: dict[str, Offer] = {}
        self.calls: defaultdict[str, defaultdict[str, Call]] = defaultdict(
            lambda: defaultdict(Call)
        )
        """By batch, then by path."""
        self.answers: list[Answer] = []
        self._finished: dict[bytes, record.Finished] = {}
        """Answers that say the same share one."""
        self._named = dict(start.version)
        """The greatest count of each stream in a save's reply or an event."""
        self._known_s = [0.0] * len(self.streams)
        """When a reply or an event first named each stream."""
        self.events: list[Event] = []
        self.days: list[Days] = []
        self.marks: list[Mark] = []
        self.figures: list[Figure] = []
        self.sums: Sums | None = None
        for line in lines:
            self._add(line)
        self.answers.sort(key=lambda answer: answer.read.started_s)
        if unoffered := self.calls.keys() - self.offers.keys():
            raise WakemapError(f"the record does not give the size of batch {min(unoffered)}")
        self._unfinish()

    def _add(self, line: record.Line) -> None:
        match line:
            case Offer():
                self.offers[line.batch] = line
            case Write():
                self.calls[line.batch][line.call].attempts.append(line)
                if line.state == "saved":
                    self._name({line.stream: line.n})
            case Read(status=200):
                self.answers.append(Answer(line, self.vector(line.version)))
                line.version, line.answer = {}, line.answer.copy()  # Or it keeps the whole line.
                same = msgspec.json.encode(line.finished, order="sorted")
                line.finished = self._finished.setdefault(same, line.finished)
            case Event():
                self._name(line.version)
                self.events.append(line)
            case Days():
                self.days.append(line)
            case Mark():
                self.marks.append(line)
            case Sums():
                self.sums = line
            case Figure():
                self.figures.append(line)
        if isinstance(line, Write | Read | Event):
            at_s = line.at_s if isinstance(line, Event) else line.ended_s
            self._known_s += [at_s] * (len(self.streams) - len(self._known_s))

    def _columns(self, streams: Iterable[str]) -> list[int]:
        return [self.streams.setdefault(stream, len(self.streams)) for stream in streams]

    def _name(self, version: record.Version) -> None:
        self._named |= {s: n for s, n in version.items() if n > self._named.get(s, 0)}
        self._columns(version)

    def _unfinish(self) -> None:
        start = self.start
        start.version |= {f"{c}-finished": its["batches"] for c, its in start.finished.items()}
        streams = sorted(self.streams, key=lambda stream: int(stream.partition(".")[2] or 0))
        crafts = chain(start.finished, *(answer.read.finished for answer in self.answers))
        self._columns(f"{craft}-finished" for craft in crafts)
        last = self.vector(self._named)
        for answer in self.answers:
            answer.vector = self._widen(answer.vector)
            np.maximum(last, answer.vector, out=last)

        @cache
        def columns(craft: str, before: int) -> list[int]:
            finished = {"finished": {craft: {"before": before}}}
            return [self.streams[stream] for stream in streams if is_finished(finished, stream)]

        def fill(answer: Answer) -> Vector:
            for craft, its in answer.read.finished.items():
                at = columns(craft, its["before"])
                if (image_s := self._next_image_s(answer, f"craft-{craft}")) < inf:
                    at = self._begun_before(image_s, at, last, its["batches"])
                answer.vector[at] += last[at]  # It shows if they are still in its version too.
                rest = its["batches"] - last[at].sum()
                if self.image_since_s(answer, f"craft-{craft}") is not None:
                    for column in reversed(at):  # An image has called them finished early.
                        lacking = min(max(-rest, 0), answer.vector[column])
                        answer.vector[column] -= lacking
                        rest += lacking
                answer.vector[self.streams[f"{craft}-finished"]] = rest
            return answer.vector

        added: dict[int, Vector] = {}
        for answer in self.answers:
            if self._images:  # Only then does it depend on the answer's time and version.
                fill(answer)
                continue
            if (shared := id(answer.read.finished)) not in added:
                added[shared] = fill(Answer(answer.read, np.zeros_like(last)))
            answer.vector += added[shared]

    def _next_image_s(self, answer: Answer, craft: str) -> float:
        images_s = (mark.at_s for mark in self._images if craft in mark.craft)
        return min((at_s for at_s in images_s if answer.read.ended_s < at_s), default=inf)

    def _begun_before(
        self, image_s: float, columns: list[int], last: Vector, batches: int
    ) -> list[int]:
        """Earlier boots had died by then, so a stream with a later call is the image's. One that
        has only repeats, and was named only later, may be either's: the `batches` decide."""
        older = [column for column in columns if self._last_sent_s.get(column, 0) <= image_s]
        for column in older[::-1]:
            if self._known_s[column] > image_s and last[older].sum() - last[column] >= batches:
                older.remove(column)
        return older

    @cached_property
    def _images(self) -> list[Mark]:
        return self.marked("image")

    @cached_property
    def _last_sent_s(self) -> dict[int, float]:
        """By stream, when the latest of its calls was first made."""
        saves = sorted(self.saves, key=lambda save: save.sent_s)
        return {self.streams[save.stream]: save.sent_s for save in saves}

    def image_since_s(self, answer: Answer, craft: str) -> float | None:
        """When that craft was put back, if the answer came before the fleet had caught up."""
        for mark in self._images:
            began, ended = answer.read.started_s, answer.read.ended_s
            if craft in mark.craft and mark.at_s <= ended and began <= mark.until_s:
                return mark.at_s
        return None

    def _widen(self, vector: Vector) -> Vector:
        return np.concatenate([vector, np.zeros(len(self.streams) - len(vector), np.int32)])

    def vector(self, version: record.Version) -> Vector:
        columns = self._columns(version)
        vector = np.zeros(len(self.streams), np.int32)
        vector[columns] = list(version.values())
        return vector

    def shortfall(self, vector: Vector, floor: Vector) -> str:
        """In words, one entry in which `vector` is below `floor`. Empty if there is none."""
        if not (below := np.flatnonzero(vector < floor)).size:
            return ""
        at = below[0]
        return f"{vector[at]} of stream {list(self.streams)[at]}, not {floor[at]}"

    def marked(self, kind: record.MarkKind) -> list[Mark]:
        return [mark for mark in self.marks if mark.kind == kind]

    def all_calls(self) -> Iterator[tuple[Offer, Call]]:
        for batch, calls in self.calls.items():
            for call in calls.values():
                yield self.offers[batch], call

    @cached_property
    def saves(self) -> list[Save]:
        """By time, one for each place of a call."""
        saves = []
        for offer, call in self.all_calls():
            if told := call.told("saved"):
                sent_s = min(attempt.started_s for attempt in call.attempts)
                for place in call.places or [(told[0].stream, 0)]:
                    first = next(each for each in told if (each.stream, each.n) == place)
                    saves.append(Save(offer, first.craft, *place, sent_s, first.ended_s))
        return sorted(saves, key=lambda save: save.saved_s)

    def saved_by(self, at_s: float) -> Vector:
        version = dict(self.start.version)
        for save in self.saves:
            if save.saved_s <= at_s:
                version[save.stream] = max(save.n, version.get(save.stream, 0))
        return self.vector(version)

    @cached_property
    def saves_at(self) -> defaultdict[str, list[Save]]:
        saves = defaultdict(list)
        for save in self.saves:
            saves[save.craft].append(save)
        return saves

    @cached_property
    def answers_at(self) -> defaultdict[str, list[Answer]]:
        answers = defaultdict(list)
        for answer in self.answers:
            answers[answer.read.craft].append(answer)
        return answers

    @cached_property
    def quiet(self) -> Mark:
        if not (marks := self.marked("quiet")):
            raise WakemapError("the record ends before the fleet was left to settle")
        return marks[-1]

    @cached_property
    def last_answers(self) -> dict[str, Answer]:
        """Of each craft that should agree at the end, and answered."""
        last = {c: self.answers_at[c][-1] for c in self.quiet.craft if self.answers_at[c]}
        return {c: answer for c, answer in last.items() if answer.read.started_s >= self.quiet.at_s}
