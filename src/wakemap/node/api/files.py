"""The files that were fed to this fleet, so that a sender with another ledger can be told.

A sender leaves a mark at every craft that it reaches. One of those shows it on its card to the
*witnesses*, the first three other living craft, which keep it too and answer with what they hold.
So the marks outlast a lost disk, and reach senders at other craft, at no cost between files.
Those that stood in for lower craft hand the mark on when these are back.
"""

import asyncio
import math
import secrets
import zlib
from collections.abc import Iterable, Iterator
from contextlib import suppress
from pathlib import Path
from typing import Annotated, TypeVar

import msgspec
from aiohttp import web
from msgspec import Meta, Struct, msgpack
from msgspec.structs import replace

from wakemap.batch import LATEST_T
from wakemap.credentials import write_private
from wakemap.node.api.http import Refusal, read_body, reply
from wakemap.node.driver import Driver
from wakemap.replication import Notice
from wakemap.roster import CraftId

SAMPLES = 64
ASKING_S = 12.0
"""For a question to cross the radios, and its answers to come back."""
_ENOUGH_S = 6.0
"""After this, two answers do."""
_REMEMBERED = 2000
_WITNESSES, _MARKS_IN_ANSWER, _MOST_QUESTIONS = 3, 20, 16
_TICK_S, _IDLE_TICK_S = 0.5, 3.0
_QUESTION, _ANSWER = b"q", b"a"
"""A notice's first byte."""
_Hash = Annotated[int, Meta(ge=0, le=(1 << 63) - 1)]
_Time = Annotated[float, Meta(ge=0, le=LATEST_T)]
_T = TypeVar("_T")


class Mark(Struct, omit_defaults=True):
    """A run's `claim` to a file, until it has `saved` all or has `withdrawn` with nothing sent.

    `digest` stands for the rows, and `sample` for some of them. `head` stands for the text up to
    the first row, and `ending` up to the last. If `witnessed`, other craft are asked too.
    A mark of 0 `rows` only asks, and is not kept.
    """

    digest: _Hash
    first_t: _Time
    last_t: _Time
    rows: Annotated[int, Meta(ge=0, lt=1 << 48)]
    sender: Annotated[str, Meta(max_length=300, pattern=r"^[^\ud800-\udfff]*$")]
    saved: bool = False
    withdrawn: bool = False
    claim: _Hash = 0
    head: _Hash = 0
    ending: tuple[_Hash, _Hash, _Hash] = (0, 0, 0)
    sample: Annotated[list[_Hash], Meta(max_length=SAMPLES)] = []
    witnessed: bool = False
    keepers: Annotated[frozenset[CraftId], Meta(description="Set by craft.")] = frozenset()

    def concerns(self, other: "Mark") -> bool:
        meet = self.first_t <= other.last_t and other.first_t <= self.last_t
        return meet or self.head == other.head != 0


class Marks(Struct):
    files: list[Mark]


class _Question(Struct, array_like=True):
    nonce: int
    whom: list[int]
    mark: Mark
    has: frozenset[int]


class _Answer(Struct, array_like=True):
    nonce: int
    marks: list[Mark]
    """Some of those that the asker lacks."""


def newest(marks: Iterable[Mark]) -> list[Mark]:
    """Each claim once. Up to 0.5.0 there were none, and a file's first sender stayed its sender."""
    found: dict[tuple[int, int], Mark] = {}
    for mark in marks:
        known = found.setdefault((mark.claim, mark.digest), mark)
        if (_rank(mark), mark.keepers > known.keepers) > (_rank(known), False):
            found[mark.claim, mark.digest] = mark
    return list(found.values())


class Files:
    def __init__(self, driver: Driver, folder: Path) -> None:
        self._driver, self._path = driver, folder / "files.msgpack"
        self._turn = asyncio.Lock()
        self._marks: list[Mark] | None = None
        self._written = True
        self._questions: dict[int, Notice] = {}
        self._answers: dict[bytes, Notice] = {}
        """By the question that each is for, while that is shown."""
        self._tasks = list(map(asyncio.create_task, [self._answer_forever(), self._hand_on()]))

    async def mark(self, request: web.Request) -> web.Response:
        """Note that a file is being fed, or has been. Gives the files that may share its rows."""
        asked = await read_body(request, Mark)
        mark, only_looks = replace(asked, witnessed=False, keepers=frozenset()), not asked.rows
        marks = await self._keep([] if only_looks else [mark])
        if not (self._written or only_looks):
            raise Refusal(503, "this craft cannot keep the file's mark on its disk; use another")
        if asked.witnessed:
            marks = await self._ask(mark, marks)
        marks = _relevant(mark, marks)
        if not asked.witnessed:  # Hundreds of craft may each hold the same.
            latest = set([m.claim for m in marks if m.claim][-_MARKS_IN_ANSWER:])
            marks = [m for m in marks if m.claim in latest or not m.claim]
        if not asked.head:  # A feed of 0.5.0 knows no other fields, and no other marks.
            within = (m for m in marks if mark.first_t <= m.first_t and not m.withdrawn)
            marks = [Mark(*msgspec.structs.astuple(m)[:6]) for m in within]
        return reply(request, Marks(marks))

    async def _keep(self, more: list[Mark]) -> list[Mark]:
        """What the disk does not take is still remembered."""
        async with self._turn:
            if self._marks is None:
                self._marks = await asyncio.to_thread(self._read)
            marks = newest([*self._marks, *more])[-_REMEMBERED:]
            if marks != self._marks or not self._written:
                self._marks, self._written = marks, False
                with suppress(OSError):
                    await asyncio.to_thread(write_private, self._path, msgpack.encode(marks))
                    self._written = True
            return marks

    def _read(self) -> list[Mark]:
        with suppress(OSError, msgspec.DecodeError):  # Then the witnesses must tell.
            return msgpack.decode(self._path.read_bytes(), type=list[Mark])
        return []

    async def _ask(self, mark: Mark, marks: list[Mark]) -> list[Mark]:
        if len(self._questions) >= _MOST_QUESTIONS:
            raise Refusal(429, "too many files are being fed through this craft; retry later")
        ours, whom = _relevant(mark, marks), self._living()[:_WITNESSES]
        has = frozenset(_name(m, rank) for m in ours for rank in range(_rank(m) + 1))
        mark = replace(mark, keepers=mark.keepers | {self._driver.craft.me, *whom})
        question = _Question(secrets.randbits(62), whom, mark, has)
        answers: dict[int, _Answer] = {}
        self._questions[question.nonce] = Notice(_QUESTION + msgpack.encode(question))
        try:
            self._show()
            began_s = (loop := asyncio.get_running_loop()).time()
            while len(living := set(self._living()).intersection(question.whom)) >= 2:
                waited_s = loop.time() - began_s
                enough = 2 if waited_s > _ENOUGH_S else math.inf
                if living <= answers.keys() or len(answers) >= enough or waited_s > ASKING_S:
                    break
                await asyncio.sleep(0.05)
                for craft in living:
                    for data in self._shown(craft, _ANSWER):
                        if (answer := _decoded(data, _Answer)) and answer.nonce == question.nonce:
                            answers[craft] = answer
        finally:
            del self._questions[question.nonce]
            self._show()
        news = [its for answer in answers.values() for its in answer.marks]
        marks = await self._keep(news + [mark] * (len(answers) >= 2))
        if len(answers) < 2:
            raise Refusal(503, "this craft cannot reach two others that know what was fed")
        if any(len(answer.marks) >= _MARKS_IN_ANSWER for answer in answers.values()):
            raise Refusal(503, "this craft is still learning what was fed; retry")
        return marks

    async def _answer_forever(self) -> None:
        while True:
            living, me = self._living(), self._driver.craft.me
            may_be_asked = sum(other < me for other in living) <= _WITNESSES
            shown = (data for craft in living for data in self._shown(craft, _QUESTION))
            answers = {}
            for data in list(shown) if may_be_asked else ():
                if data in self._answers:
                    answers[data] = self._answers[data]
                elif (question := _decoded(data, _Question)) and me in question.whom:
                    answers[data] = await self._answer(question)
            if answers != self._answers:
                self._answers = answers
                self._show()
            await asyncio.sleep(_TICK_S if may_be_asked else _IDLE_TICK_S)

    async def _hand_on(self) -> None:
        """One at a time, the marks of which the first three living craft may have no two copies."""
        done_for: list[int] = []
        while True:
            await asyncio.sleep(_IDLE_TICK_S)
            me, retired = self._driver.craft.me, self._driver.craft.roster.retired
            if (first := sorted([me, *self._living()])[:_WITNESSES]) == done_for:
                continue
            with suppress(Refusal):
                for mark in await self._keep([]):
                    stood_in = me in mark.keepers and len(mark.keepers.intersection(first)) < 2
                    # Not because lower craft are off: these keep their marks.
                    if stood_in and first < [*sorted(mark.keepers - retired), 1 << 16]:
                        await self._ask(mark, await self._keep([]))
                done_for = first

    async def _answer(self, question: _Question) -> Notice:
        marks = _relevant(question.mark, await self._keep([question.mark]))
        news = [mark for mark in marks if _name(mark, _rank(mark)) not in question.has]
        return Notice(_ANSWER + msgpack.encode(_Answer(question.nonce, news[:_MARKS_IN_ANSWER])))

    def _living(self) -> list[int]:
        craft = self._driver.craft
        return sorted(craft.others.difference(craft.silent()).intersection(craft.cards))

    def _shown(self, craft: int, kind: bytes) -> Iterator[bytes]:
        card = self._driver.craft.cards.get(craft)
        notes = card.presence.notes if card else ()
        return (its.data[1:] for its in notes if isinstance(its, Notice) and its.data[:1] == kind)

    def _show(self) -> None:
        with self._driver as core:
            core.show_notices([*self._questions.values(), *self._answers.values()], Files)


def _relevant(mark: Mark, marks: Iterable[Mark]) -> list[Mark]:
    """Without the versions of its file that came before the last one which is saved."""
    marks, line = list(filter(mark.concerns, marks)), mark.ending[0]
    versions = (m.ending[0] for m in marks if m.saved and m.head == mark.head)
    last = max((its for its in versions if its <= line), default=0) if mark.head else 0
    return [m for m in marks if m.head != mark.head or m.ending[0] >= last]


def _rank(mark: Mark) -> int:
    """How far its claim has come."""
    return 2 if mark.saved else int(mark.withdrawn)


def _name(mark: Mark, rank: int) -> int:
    return zlib.crc32(msgpack.encode((mark.claim, mark.digest, rank)))


def _decoded(data: bytes, kind: type[_T]) -> _T | None:
    with suppress(msgspec.DecodeError):
        return msgpack.decode(data, type=kind)
    return None
