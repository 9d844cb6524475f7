"""What a station has of each craft, and what it lacks. It admits the tallies that have come."""

from collections.abc import Mapping
from typing import NamedTuple

from wakemap.history import summaries
from wakemap.history.accounts import Account
from wakemap.history.lacks import Dates, Lacks, lacks
from wakemap.history.past import Past
from wakemap.history.summaries import positions
from wakemap.history.tally import Runs, count
from wakemap.node.past.keeping import Keeping
from wakemap.node.reading.recall import Recall
from wakemap.replication import Face, joined, round_of

_NO_TALLIES = Account()


class _Held(NamedTuple):
    """Of one account. Its craft's lists of boots are long, so their old part is read seldom."""

    account: Account = _NO_TALLIES
    since: int = 0
    """The first round that the head names without its pages."""
    recent: Runs = ()
    earlier: tuple[int, int] = 0, 0
    """The positions before that round: in the summary, and in the account."""
    lacked_earlier: Lacks = Lacks()


class Stock:
    def __init__(self, craft: Face, keeping: Keeping, past: Past, recall: Recall) -> None:
        self._craft, self._past, self._recall = craft, past, recall
        self._archive, self._in_thread = keeping.archive, keeping.in_thread
        self.accounts: Mapping[int, Account] = {}
        self.opening = -1
        """The archive's, when it had those."""
        self._held: dict[int, _Held] = {}
        self._ahead: dict[int, int] = {}
        """By craft with a tally that is ahead of its summary here, that summary's positions."""
        self._lacks: dict[int, tuple[int, _Held, Lacks]] = {}

    def is_behind(self, member: int) -> bool:
        had = self.accounts.get(member, _NO_TALLIES).positions
        return positions(self._craft.readings.get(member)) > had

    async def update(self) -> None:
        """Raises OSError or Refusal if the disk fails."""
        craft, opening = self._craft, await self._in_thread(self._archive.open)
        risen = {k for k, its in self._ahead.items() if positions(craft.readings.get(k)) != its}
        for member in sorted(risen | self._archive.arrived.copy()):
            await self._admit(member)
        accounts = await self._in_thread(self._past.accounts, craft.roster.generations())
        held = {k: await self._held_of(k, accounts.get(k, _NO_TALLIES)) for k in [*craft.readings]}
        self.accounts, self._held, self.opening = accounts, held, opening

    async def _admit(self, member: int) -> None:
        craft = self._craft
        self._archive.arrived.discard(member)
        self._ahead[member] = -1  # Until this has succeeded.
        waiting = await self._in_thread(self._archive.waiting, 0, member)
        due, reading = summaries.admissible(craft, member, waiting), craft.readings.get(member)
        if due:
            await self._recall.wait(craft.changes)  # No restart takes that summary back.
            await self._in_thread(self._archive.admit, due)
        rounds = [round_of(its.last[0]) for key, its in waiting.items() if key not in due]
        self._ahead[member] = positions(reading)
        if max(rounds, default=-1) < (reading.before if reading else 0):
            del self._ahead[member]

    async def _held_of(self, member: int, account: Account) -> _Held:
        old, reading = self._held.get(member, _Held()), self._craft.readings.get(member)
        if reading is None:
            return old._replace(account=account)
        since, earlier, lacked = reading.before, reading.finished, old.lacked_earlier
        if account is old.account and (since, earlier) == (old.since, old.earlier[0]):
            return old
        recent = await self._in_thread(self._archive.positions, member, joined(member, since, 0))
        if (had := account.positions - count(recent)) >= earlier:
            lacked = Lacks()
        elif (since, earlier, had) != (old.since, *old.earlier):
            every = await self._in_thread(self._archive.positions, member, 0)
            if (found := self._since(member, 0)) is None:  # A page is on its way.
                return _Held(account, since, recent, (-1, -1))
            counts = {stream: n for stream, n in found[0].items() if round_of(stream) < since}
            lacked = lacks(counts, found[1], every)
        return _Held(account, since, recent, (earlier, had), lacked)

    def _since(self, member: int, round_: int) -> tuple[dict[int, int], Dates] | None:
        counts, dates = self._craft.counts_since(member, round_), self._craft.dates(member, round_)
        return None if counts is None or dates is None else (counts, dates)

    def lacks(self, member: int) -> Lacks:
        """Of `accounts`, against the summaries of this moment."""
        if not self.is_behind(member):
            return Lacks()
        now = positions(reading := self._craft.readings[member])
        if (held := self._held.get(member)) is None:
            held = _Held(since=reading.before)
        if (known := self._lacks.get(member)) and known[0] == now and known[1] is held:
            return known[2]
        if (found := self._since(member, held.since)) is None:
            return held.lacked_earlier
        earlier, recent = held.lacked_earlier, lacks(*found, held.recent)
        self._lacks[member] = now, held, Lacks(earlier[0] + recent[0], earlier[1] + recent[1])
        return self._lacks[member][2]
