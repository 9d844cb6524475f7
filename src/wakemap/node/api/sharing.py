"""Which craft counts an AIS report that several hear (journal/shared-ais.md).

A report is known by its *mark*, a hash of what it says, and by about how long ago it was heard.
Craft name reports in notices on their cards, as offered or as counted.

1. A feed drops a report only once a craft has named it as counted.
2. The first craft with a feed counts what it has just heard. Any other report is offered, after a
   wait that grows with the craft's rank, and is counted if nobody answers.
3. An offer waits for an earlier one to lapse. Of two that cross, the lower craft's stands.
4. Whoever counted an offered report says so again. If it does not, a witness does.
5. The counting craft and the witnesses keep on their disks what is counted.

So a fault can have a report counted twice, but not lost. No two clocks are compared.
"""

import math
from collections import defaultdict, deque
from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from dataclasses import dataclass
from itertools import islice, starmap
from typing import Annotated, Literal

from msgspec import DecodeError, Meta, msgpack

from wakemap.replication import Face, Notice

MARK_BYTES = 5
"""A full AIS channel has 4,500 reports a minute, so one in 200 million is taken for another."""
SPREAD_S = 2.5
"""For a card to reach every craft."""
FEED_GONE_S = 5.0
_ANSWER_S = 2 * SPREAD_S + 1
"""For an offer to go out, and its answer to come back."""
_WITNESSES, _WITNESS_WAITS_S = 3, 2.0
"""The first living craft remember for all. Of three, one has not just restarted."""
_SAME_WITHIN_S = 30
"""A report names its second, so a moored vessel cannot repeat one in under a minute."""
_AGE_STEP_S = 10
_SHOWN_S = 8.0
_OFFERS_IN_CALL, _OFFERED_IN_CALL_S = 150, 2
"""A backlog drains at twice a full AIS channel, or twice its own pace, and swamps no radio."""
_REMEMBERED = 100_000
_OTHERS_BOOT_S = 10.0
"""After a power cut, a backlog waits this long for the craft that remember it."""
_LISTENING = Notice(b"")
_named = msgpack.Decoder(tuple[bool, Annotated[int, Meta(ge=0, lt=1 << 32)], bytes])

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

    def __init__(self, craft: Face, kept: Iterable[Row], keep: Callable[[Row], None]) -> None:
        """`kept` is what earlier boots gave to `keep`, with the ages of now."""
        self._craft, self._keep_on_disk = craft, keep
        self._reports: dict[int, _Report] = {}
        self._read: dict[int, Sequence[object]] = {}
        """The notes of each living craft, when last read."""
        self._shown: deque[tuple[float, Notice]] = deque()
        self._to_answer: list[tuple[float, _Report]] = []
        self._asked_s, self._listening_since_s = -math.inf, math.inf
        self.idle = False
        """It has no feed, witnesses nothing, and never did."""
        self._rank, self._alone = 0, True
        """Alone, it has seen no other craft with a feed, and has nobody to tell."""
        for report in starmap(self._report, kept):
            report.told_s, report.kept = -math.inf, True

    @property
    def notices(self) -> list[Notice]:
        """For this craft's card, after each call."""
        listening = [_LISTENING] if self._listening_since_s < math.inf else []
        return [*listening, *(notice for _, notice in self._shown)]

    def judge(self, listener: str, held: Iterable[Row], sent: Iterable[Row]) -> list[Verdict]:
        """`held` are oldest first. `sent` went into batches since the feed's last call."""
        now = self._asked_s = self._craft.now
        self.tick()
        counted = [self._report(mark, age_s) for mark, age_s in sent]
        for report in counted:
            report.told_s, report.ours = now, True
            self._keep(report)
        offers: list[_Report] = []
        verdicts: list[Verdict] = []
        behind = False
        for mark, age_s in held:
            verdicts.append(self._judge(listener, self._report(mark, age_s), offers, behind))
            behind |= verdicts[-1] == "wait"
        self._name(counted, offers)
        return verdicts

    def tick(self) -> None:
        """At least twice a second, unless it is `idle`."""
        craft, now = self._craft, self._craft.now
        living = sorted(craft.others.difference(craft.silent()).intersection(craft.cards))
        fed = now - self._asked_s < FEED_GONE_S
        able = fed and craft.ready and len(living) >= 2 and not craft.disk_is_slow
        self._listening_since_s = min(self._listening_since_s, now) if able else math.inf
        witness = sum(other < craft.me for other in living) < _WITNESSES
        before, self._read = self._read, {}
        self.idle = not (witness or self._asked_s > -math.inf or self._reports)
        for other in () if self.idle else living:
            notes = self._read[other] = craft.cards[other].presence.notes
            # What a card shows at first sight may be of any age.
            for note in notes if notes is not before.get(other, notes) else ():
                if isinstance(note, Notice) and note not in before[other]:
                    self._hear(other, note, witness)
        listening = [other for other, notes in self._read.items() if _LISTENING in notes]
        self._rank = sum(other < craft.me for other in listening)
        self._alone &= not listening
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
            self._reports = dict(islice(self._reports.items(), extra, None))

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
        if listened_s < SPREAD_S:  # It must first know the other feeds, and they this one.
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
        if self._alone or (report.first and not behind) or now - report.offered_s >= _ANSWER_S:
            return "send"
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
        heard_s = self._craft.real_now - age_s
        key = mark + (int(heard_s // _SAME_WITHIN_S) << 8 * MARK_BYTES)
        for step in 0, -1, 1:
            known = self._reports.get(key + (step << 8 * MARK_BYTES))
            if known and abs(known.heard_s - heard_s) <= _SAME_WITHIN_S:
                return known
        return self._reports.setdefault(key, _Report(mark, heard_s))

    def _keep(self, report: _Report) -> None:
        if not report.kept:
            report.kept = True
            self._keep_on_disk((report.mark, self._craft.real_now - report.heard_s))

    def _hear(self, other: int, notice: Notice, witness: bool) -> None:
        now = self._craft.now
        with suppress(DecodeError):
            counted, age, marks = _named.decode(notice.data)
            for at in range(0, len(marks), MARK_BYTES):
                mark = int.from_bytes(marks[at : at + MARK_BYTES])
                report = self._report(mark, (age + 0.5) * _AGE_STEP_S)
                if counted:
                    report.told_s = now
                    if witness:
                        self._keep(report)
                elif report.told_s is None:
                    if now >= report.rival_until_s or other <= report.rival:
                        report.rival, report.rival_until_s = other, now + 2 * _ANSWER_S
                elif report.kept or witness:
                    self._to_answer.append((now, report))

    def _name(self, counted: list[_Report], offered: list[_Report]) -> None:
        now, shown = self._craft.now, self._shown
        marks = defaultdict(list)
        for kind, reports in (True, counted), (False, offered):
            for report in () if self._alone else reports:
                age = int((self._craft.real_now - report.heard_s) // _AGE_STEP_S)
                marks[kind, age].append(report.mark.to_bytes(MARK_BYTES))
        # Old notices leave when new ones come, or all together, so that they cost few steps.
        if marks or (shown and now - shown[-1][0] > _SHOWN_S):
            while shown and now - shown[0][0] > _SHOWN_S:
                shown.popleft()
        shown += [(now, Notice(msgpack.encode((*k, b"".join(its))))) for k, its in marks.items()]
