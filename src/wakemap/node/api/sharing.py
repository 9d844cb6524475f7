"""Which craft counts an AIS report that several hear (journal/shared-ais.md).

A report is known by its *mark*, a hash of what it says. A vessel under way never says the same
twice. One at rest does, so its report is also known by about how long ago it was heard.
A stall or a wrong clock falsifies that, so it is put right by the reports heard beside it.
Craft name reports in notices on their cards, as offered or as counted.

1. A feed drops a report only once a craft has named it as counted.
2. The first craft with a feed counts what it has just heard. Any other report is offered, after a
   wait that grows with the craft's rank, and is counted if nobody answers.
3. An offer waits for an earlier one to lapse. Of two that cross, the lower craft's stands.
4. Whoever counted an offered report says so again. If it does not, a witness does.
5. The counting craft and the witnesses keep on their disks what is counted.
6. Offers are needless while no craft remembers a feed at another.
7. Only one side of a partition counts. The other offers its reports afterwards (`sides.py`).

So a fault can have a report counted twice, but not lost. No two clocks are compared.
"""

import math
from bisect import bisect
from collections import defaultdict, deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import suppress
from dataclasses import dataclass
from itertools import islice, starmap
from typing import Annotated, Literal

from msgspec import DecodeError, Meta, msgpack

from wakemap.node.api.sides import WITNESSES, Hold, Side
from wakemap.replication import Face, Notice

MARK_BYTES = 7
"""Among those at hand, one report in 300,000 million is taken for another: a century's."""
UNIQUE = 1 << 8 * MARK_BYTES - 1
"""This bit says that the report is no repeat, and so the same one at any age."""
SHORT_MARKS = 1 << 40
"""Up to 0.5.0, a mark was only the remainder by this."""
SPREAD_S = 2.5
"""For a card to reach every craft."""
FEED_GONE_S = 5.0
_ANSWER_S = 2 * SPREAD_S + 1
"""For an offer to go out, and its answer to come back."""
_WITNESS_WAITS_S = 2.0
_SAME_WITHIN_S = 30
"""A report names its second, so a moored vessel cannot repeat one in under a minute."""
_AGE_STEP_S = 10
DATED_S = 1e8
"""A greater age only tells how far apart reports were heard."""
_BESIDE = 20
"""Reports. They take a few seconds at most, where any vessel is under way."""
_ONE_BOOT_S = 3600.0
"""Ages that differ by more may not be by one clock."""
_SHOWN_S = 8.0
_OFFERS_IN_CALL, _OFFERED_IN_CALL_S = 150, 2
"""A backlog drains at twice a full AIS channel, or twice its own pace, and swamps no radio."""
_REMEMBERED = 100_000
_RECALLED_FROM_S = 20.0
"""A younger report is looked for only among those that are `_REMEMBERED`."""
_BEAT_S = 1.1
"""Other feeds count only while they hear from this one. A sensor's batches stand in for it."""
_OTHERS_BOOT_S = 10.0
"""After a power cut, a backlog waits this long for the craft that remember it."""
_NAMED_ALONE = 300
"""In a call. The only feed's backlog drains faster than a radio could name it."""
_MOST_NOTICES, _MOST_BYTES = 300, 200_000
_LISTENING = Notice(b"")
_OFFERED, _COUNTED, _FED = b"o", b"c", b"f"
"""A notice's first byte."""
_named = msgpack.Decoder(dict[Annotated[int, Meta(ge=0, lt=1 << 32)], bytes])
"""Marks, by their age."""

Row = tuple[int, float]
"""A mark, and the seconds since it was heard."""
Verdict = Literal["send", "wait", "leave"]


@dataclass(slots=True, eq=False)
class _Report:
    mark: int
    heard_s: float
    """By `real_now`, since ages are real seconds. The other times stretch with the core's."""
    told_s: float | None = None
    """When it was last named as counted."""
    ours: bool = False
    kept: bool = False
    """It is on this disk, and this craft answers for it."""
    sought: bool = False
    """It was looked for among the older marks."""
    rival: int = 0
    rival_until_s: float = -math.inf
    listener: str = ""
    """The feed here that holds it, as of `asked_s`."""
    asked_s: float = -math.inf
    free_since_s: float = 0.0
    offered_s: float = math.inf
    first: bool = False
    """No other craft can have got to it yet."""


class Sharing:
    """Without I/O. Call it as the craft itself is called, with its clock set."""

    def __init__(
        self,
        craft: Face,
        kept: Iterable[Row],
        keep: Callable[[Row], None],
        fed: Iterable[int] = (),
        keep_fed: Callable[[list[int]], None] = lambda craft: None,
        recall: Callable[[list[int]], Iterable[Row]] = lambda marks: (),
        hold: Hold | None = None,
        keep_hold: Callable[[Hold], None] = lambda hold: None,
    ) -> None:
        """`kept` is what earlier boots gave to `keep`, with the ages of now; `fed` and `hold`
        likewise. Older rows are left to `recall`."""
        self._recall_older = recall
        self._craft, self._keep_on_disk, self._keep_fed = craft, keep, keep_fed
        self._reports: dict[int, _Report] = {}
        """By mark and time."""
        self._by_mark: dict[int, _Report] = {}
        self._counted = 0
        self._fed = dict.fromkeys(fed, 0)
        """The craft that have had a feed, with how many reports had been `_counted` by then."""
        self._fed_kept = sorted(self._fed)
        self._read: dict[int, Sequence[object]] = {}
        """The notes of each living craft, when last read."""
        self._shown: deque[tuple[float, Notice]] = deque()
        self._to_answer: list[tuple[float, _Report]] = []
        self._asked_s, self._listening_since_s = -math.inf, math.inf
        self.idle = False
        """It has no feed, witnesses nothing, and never did."""
        self._rank, self._alone, self._witness = 0, False, False
        self._side = Side(craft, hold or Hold(), keep_hold)
        self.backlog_rows = 0
        """Of the feed here that holds most."""
        self.unable = ""
        """Why this craft gives no feed a report to count."""
        for report in starmap(self._report, kept):
            report.told_s, report.kept = -math.inf, True
        self._forgot_s = next((report.heard_s for report in self._reports.values()), -math.inf)
        """What was heard until then may be on the disk alone."""

    @property
    def notices(self) -> list[Notice]:
        """For this craft's card, after each call."""
        listening = [_LISTENING] if self._listening_since_s < math.inf else []
        knows = self._fed and (self._witness or self._craft.me in self._fed)
        # Two are enough for any craft to find another.
        fed = [_fed_notice(self._fed_kept[:2])] if knows else []
        return [*listening, *fed, *(notice for _, notice in self._shown)]

    @property
    def beat_s(self) -> float:
        """The longest silence that this craft should keep."""
        return _BEAT_S if self._craft.me in self._fed and not self._alone else math.inf

    @property
    def overloaded(self) -> bool:
        """More notices would hold up every craft that reads its card."""
        since_s = self._craft.now - _SHOWN_S
        sizes = [len(notice.data) for shown_s, notice in self._shown if shown_s > since_s]
        return len(sizes) > _MOST_NOTICES or sum(sizes) > _MOST_BYTES

    def lateness(self, held: Sequence[Row]) -> dict[int, float]:
        """By index, how much earlier than it says others heard a report that may be a repeat.
        That is told by the nearest one which cannot be, and is counted."""
        now_s, places, errors_s = self._craft.real_now, [], []
        self._recall(self._report(*row) for row in held if row[0] >= UNIQUE)
        for place, (mark, age_s) in enumerate(held):
            known = self._by_mark.get(mark - UNIQUE)
            if known and known.told_s is not None and now_s - known.heard_s < DATED_S:
                places.append(place)
                errors_s.append(now_s - age_s - known.heard_s)
        late = {}
        for place, (mark, age_s) in enumerate(held) if places else ():
            after = bisect(places, place)
            around = range(max(after - 1, 0), min(after + 1, len(places)))
            near = min(around, key=lambda i: abs(places[i] - place))
            beside, by_s = abs(places[near] - place) <= _BESIDE, errors_s[near]
            beside &= abs(age_s - held[places[near]][1]) < _ONE_BOOT_S
            if mark < UNIQUE and beside and abs(by_s) > _SAME_WITHIN_S / 2:
                late[place] = by_s
                if (misdated := self._report(mark, age_s)).told_s is None:  # Offer it anew.
                    for key in _keys(mark, misdated.heard_s):
                        if self._reports.get(key) is misdated:
                            del self._reports[key]
        return late

    def judge(self, listener: str, held: Iterable[Row], sent: Iterable[Row]) -> list[Verdict]:
        """`held` are oldest first. `sent` went into batches since the feed's last call."""
        now = self._asked_s = self._craft.now
        self.tick()
        counted = [self._report(mark, age_s) for mark, age_s in sent]
        for report in counted:
            self._counted += report.told_s is None
            report.told_s, report.ours = now, True
            self._keep(report)
        offers: list[_Report] = []
        verdicts: list[Verdict] = []
        behind, judged = False, set()
        self._recall(reports := list(starmap(self._report, held)))
        for report in reports:
            if report in judged and report.told_s is None:  # Two backlogs in one feed.
                verdicts.append("wait")
                continue
            judged.add(report)
            verdicts.append(self._judge(listener, report, offers, behind))
            # What follows a `first` is ready later anyway. And without offers, two receivers on
            # this craft could wait for each other for ever.
            passable = report.first if report.listener == listener else self._alone
            behind |= verdicts[-1] == "wait" and not passable
        self._name(counted[-_NAMED_ALONE:] if self._alone else counted, offers)
        return verdicts

    def tick(self) -> None:
        """At least twice a second, unless it is `idle`."""
        craft, now = self._craft, self._craft.now
        living = sorted(craft.others.difference(craft.silent()).intersection(craft.cards))
        fed = now - self._asked_s < FEED_GONE_S
        self.unable = _why_unable(craft, len(living))
        if fed and craft.me not in self._fed:  # Its first feed: the others may be out of reach.
            self._fed |= dict.fromkeys(_last_listening(craft), self._counted)
        if fed or craft.me in self._fed or self._side.is_apart:
            self._side.weigh(living, {*self._all_fed()}, self.backlog_rows)
            self.unable = self.unable or self._side.waits
        able = fed and not self.unable
        self._listening_since_s = min(self._listening_since_s, now) if able else math.inf
        witness = self._witness = sum(other < craft.me for other in living) < WITNESSES
        before, self._read, offered = self._read, {}, []
        self.idle = not (witness or self._asked_s > -math.inf or self._reports)
        for other in () if self.idle else living:
            notes = self._read[other] = craft.cards[other].presence.notes
            # What a card shows at first sight may be of any age.
            if notes is not before.get(other, notes):
                known = {note.data for note in before[other] if isinstance(note, Notice)}
                for note in notes:
                    if isinstance(note, Notice) and note.data not in known:
                        offered += self._hear(other, note, witness)
        self._recall(offered)
        self._to_answer += [
            (now, its) for its in offered if its.told_s is not None and (its.kept or witness)
        ]
        listening = [other for other, notes in self._read.items() if _LISTENING in notes]
        self._rank = sum(other < craft.me for other in listening)
        self._note_feeds([*listening, *[craft.me] * able])
        due, self._to_answer = self._to_answer, []
        answers = []
        for offered_s, report in due:
            if not report.ours and now - offered_s < _WITNESS_WAITS_S:
                self._to_answer.append((offered_s, report))
            elif report.told_s is not None and report.told_s < offered_s:
                report.told_s = now
                answers.append(report)
        self._name(answers, [])
        if (extra := len(self._reports) - _REMEMBERED) > _REMEMBERED // 10:
            gone = islice(self._reports.values(), extra)
            self._forgot_s = max(self._forgot_s, *(report.heard_s for report in gone))
            self._reports = dict(islice(self._reports.items(), extra, None))
            self._by_mark = {its.mark % UNIQUE: its for its in reversed(self._reports.values())}

    def _all_fed(self) -> Iterator[int]:
        yield from self._fed
        for note in (note for notes in self._read.values() for note in notes):
            if isinstance(note, Notice) and note.data[:1] == _FED:
                with suppress(DecodeError):
                    yield from msgpack.decode(note.data[1:], type=list[int])

    def _recall(self, reports: Iterable[_Report]) -> None:
        now_s = self._craft.real_now
        until_s = self._forgot_s + _SAME_WITHIN_S, now_s - _RECALLED_FROM_S
        old = (its for its in reports if its.heard_s < until_s[its.mark >= UNIQUE])
        if not (sought := [its for its in old if its.told_s is None and not its.sought]):
            return
        found = defaultdict(list)
        for mark, age_s in self._recall_older([report.mark for report in sought]):
            found[mark % SHORT_MARKS].append((mark, now_s - age_s))
        for report in sought:
            report.sought = True
            for mark, heard_s in found.get(report.mark % SHORT_MARKS, ()):
                near = abs(heard_s - report.heard_s) <= _SAME_WITHIN_S
                if report.mark == mark | UNIQUE or (near and _same(mark, report.mark)):
                    report.told_s, report.kept = -math.inf, True
                    report.heard_s = heard_s if report.mark >= UNIQUE else report.heard_s

    def _note_feeds(self, listening: list[int]) -> None:
        self._fed = {c: at for c, at in self._fed.items() if self._counted - at < _REMEMBERED}
        self._fed |= dict.fromkeys(listening, self._counted)
        if sorted(self._fed) != self._fed_kept:
            self._fed_kept = sorted(self._fed)
            self._keep_fed(self._fed_kept)
        only_me = _fed_notice([self._craft.me])
        self._alone = self._fed.keys() == {self._craft.me} and not any(
            isinstance(note, Notice) and note.data[:1] == _FED and note != only_me
            for notes in self._read.values()
            for note in notes
        )

    def _judge(
        self, listener: str, report: _Report, offers: list[_Report], behind: bool
    ) -> Verdict:
        now, listened_s = self._craft.now, self._craft.now - self._listening_since_s
        if report.told_s is not None:
            return "leave"
        if now - report.asked_s > min(FEED_GONE_S, listened_s):
            report.listener, report.free_since_s, report.offered_s = listener, now, math.inf
            fresh = self._craft.real_now - report.heard_s < min(SPREAD_S, listened_s - _ANSWER_S)
            report.first = fresh and not self._rank
        if report.listener != listener:  # Two receivers on this craft.
            return "wait"
        report.asked_s = now
        # It must first know the other feeds, and they this one.
        if listened_s < SPREAD_S:
            return "wait"
        if (
            listened_s < _OTHERS_BOOT_S
            and self._craft.real_now - report.heard_s > listened_s + _ANSWER_S
        ):
            return "wait"
        crossed = report.offered_s < math.inf and self._craft.me < report.rival
        if now < report.rival_until_s and not crossed:
            report.free_since_s, report.offered_s, report.first = now, math.inf, False
            return "wait"
        # The model weighs a row by the time since its vessel's last, so none may overtake.
        if self._alone:
            return "wait" if behind else "send"
        at_once = report.first and not behind
        ready_s = report.free_since_s if at_once else report.offered_s + _ANSWER_S
        if now >= ready_s:
            return "send" if ready_s < self._side.trusted_until_s else "wait"
        # Twice as many craft wait each step longer: 26 s for the last of 1,000.
        turn_s = SPREAD_S * (0.5 + math.log2(1 + self._rank)) if self._rank else 0
        due = report.offered_s == math.inf and now - report.free_since_s >= turn_s
        room = (
            len(offers) < _OFFERS_IN_CALL or report.heard_s < offers[0].heard_s + _OFFERED_IN_CALL_S
        )
        if due and room:
            report.offered_s = now
            offers.append(report)
        return "wait"

    def _report(self, mark: int, age_s: float) -> _Report:
        heard_s, plain = self._craft.real_now - age_s, mark % UNIQUE
        if mark >= UNIQUE and plain in self._by_mark:
            return self._by_mark[plain]
        keys = _keys(mark, heard_s)
        for known in filter(None, map(self._reports.get, keys)):
            if abs(known.heard_s - heard_s) <= _SAME_WITHIN_S and _same(known.mark, mark):
                return known
        report = self._reports[keys[keys[0] in self._reports]] = _Report(mark, heard_s)
        self._by_mark.setdefault(plain, report)
        return report

    def _keep(self, report: _Report) -> None:
        if not report.kept:
            report.kept = True
            self._keep_on_disk((report.mark, self._craft.real_now - report.heard_s))

    def _hear(self, other: int, notice: Notice, witness: bool) -> list[_Report]:
        """Gives the reports that it offers."""
        now, kind, named, offered = self._craft.now, notice.data[:1], {}, []
        with suppress(DecodeError):
            named = _named.decode(notice.data[1:]) if kind in (_OFFERED, _COUNTED) else {}
        for age, marks in named.items():
            for at in range(0, len(marks), MARK_BYTES):
                mark = int.from_bytes(marks[at : at + MARK_BYTES])
                report = self._report(mark, (age + 0.5) * _AGE_STEP_S)
                if kind == _COUNTED:
                    if mark >= UNIQUE and report.told_s is None:  # As its counter dates it.
                        report.heard_s = self._craft.real_now - (age + 0.5) * _AGE_STEP_S
                    self._counted += report.told_s is None
                    report.told_s = now
                    if witness:
                        self._keep(report)
                    continue
                offered.append(report)
                if now >= report.rival_until_s or other <= report.rival:
                    report.rival, report.rival_until_s = other, now + 2 * _ANSWER_S
        return offered

    def _name(self, counted: list[_Report], offered: list[_Report]) -> None:
        now, shown = self._craft.now, self._shown
        # Old notices leave when new ones come, or all together, so that they cost few steps.
        if counted or offered or (shown and now - shown[-1][0] > _SHOWN_S):
            while shown and now - shown[0][0] > _SHOWN_S:
                shown.popleft()
        for kind, reports in (_COUNTED, counted), (_OFFERED, offered):
            marks: dict[int, bytearray] = defaultdict(bytearray)
            for report in reports:
                age = int((self._craft.real_now - report.heard_s) // _AGE_STEP_S)
                marks[age] += report.mark.to_bytes(MARK_BYTES)
            if marks:
                shown.append((now, Notice(kind + msgpack.encode(marks))))


def _keys(mark: int, heard_s: float) -> list[int]:
    """Where it may be. It takes the first if that is free, since a feed of 0.5.0 looks there."""
    slot, marks = int(heard_s // _SAME_WITHIN_S), (mark % SHORT_MARKS, mark % UNIQUE)
    return [its + (slot + step) * UNIQUE for step in (0, -1, 1) for its in marks]


def _same(mark: int, other: int) -> bool:
    """Of two that end alike. A feed of 0.5.0 gives no more than that."""
    return mark % UNIQUE == other % UNIQUE or min(mark, other) < SHORT_MARKS


def _last_listening(craft: Face) -> list[int]:
    return [c for c, card in craft.cards.items() if _LISTENING in card.presence.notes]


def _fed_notice(craft: list[int]) -> Notice:
    return Notice(_FED + msgpack.encode(craft))


def _why_unable(craft: Face, living: int) -> str:
    if craft.retired:
        return "this craft is retired; use another"
    if craft.disk_is_slow:
        return "this craft's disk is slow or full; retry later"
    if living < 2 or craft.awaited_machines:
        return "this craft cannot reach two others that can keep a batch; retry later"
    return ""
