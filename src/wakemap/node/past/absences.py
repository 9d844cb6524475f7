"""Tells a station from which day on each craft that is out of reach may have rows unknown to it.

1. That is the day on which the station last heard from it, by the station's clock.
2. Rows may lag behind the clock, as those of a file or a backlog do. So while enough craft are out
   of reach to save a batch, it is the day that the craft's own rows had reached. For a craft that
   was idle, the fleet's newest rows stand in.

A craft that is retired is waited for only by the second rule, and only until it has handed over.
One whose roll call is open has forgotten what it saved and kept, so it counts as out of reach.
"""

import time
from collections.abc import Mapping
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from msgspec import msgpack

from wakemap.credentials import write_private
from wakemap.damage import Damaged, unchecked
from wakemap.history import Grid, summaries
from wakemap.history.accounts import Account
from wakemap.node.storage.database import checked
from wakemap.replication import QUORUM, Face, HandedOver, RollCall

_NAME = "history.heard"
_IDLE_S = 3600.0
_STALE_S = 60.0
"""A radio may hear a craft whose news does not get through."""


class _Heard(NamedTuple):
    """The days on which a craft was last heard."""

    by_clock: int
    by_rows: int


_Kept = tuple[int, dict[int, _Heard]]


class Absences:
    def __init__(self, craft: Face, grid: Grid, folder: Path, describe: summaries.Describe) -> None:
        self._craft, self._grid, self._path = craft, grid, folder / _NAME
        self._describe = describe
        self._heard: dict[int, _Heard] = {}
        self._members = 0
        self._written: dict[int, _Heard] | None = None

    def _in_reach(self) -> dict[int, float]:
        """With the time of each one's last news."""
        craft, news_at = self._craft, self._craft.news_at()
        heard = (its for its in craft.others.difference(craft.silent()) if its in news_at)
        fresh = (its for its in heard if craft.sure_of(its, False))
        fresh = (its for its in fresh if not self._has_forgotten(its))
        return {its: news_at[its] for its in fresh if craft.age_s(news_at[its]) < _STALE_S}

    def _has_forgotten(self, member: int) -> bool:
        card = self._craft.cards.get(member)
        return bool(card and any(isinstance(note, RollCall) for note in card.presence.notes))

    def _until_today(self, accounts: Mapping[int, Account]) -> dict[int, _Heard]:
        """A later day shows that the clock was wrong, then or now. The craft's rows stand in."""
        today, heard = self._grid.day(time.time()), dict(self._heard)
        for member in (member for member, its in self._heard.items() if its.by_clock > today):
            heard[member] = _Heard(min(self._newest(member, accounts)[0] or today, today), 0)
        return heard

    def _day(self, at: float) -> int:
        return self._grid.day(time.time() - self._craft.age_s(at))

    def _newest(self, member: int, accounts: Mapping[int, Account]) -> tuple[int, float]:
        """The last day of its rows, and when its last batch was counted here."""
        craft, last_day = self._craft, accounts[member].last_day if member in accounts else 0
        heads = craft.readings[member].heads if member in craft.readings else ()
        days = [last_day, *(self._describe(head.body).last_day for head in heads)]
        return max(days), max((craft.changed_at(head.key) for head in heads), default=-1e9)

    def note(self, accounts: Mapping[int, Account]) -> None:
        """About once a second."""
        craft, heard = self._craft, self._until_today(accounts)
        leader = max(accounts, key=lambda its: accounts[its].last_day, default=craft.me)
        fleets_day, _ = self._newest(leader, accounts)
        added, self._members = (
            range(self._members, len(craft.roster.names)),
            len(craft.roster.names),
        )
        if heard:  # They had no rows before the roster had them.
            heard = dict.fromkeys(added, max(heard.values())) | heard
        for member, at in self._in_reach().items():
            heads = craft.readings[member].heads if member in craft.readings else ()
            is_busy = any(craft.age_s(craft.changed_at(its.key)) < _IDLE_S for its in heads)
            own_day = accounts[member].last_day if member in accounts else 0
            heard[member] = _Heard(
                day := self._day(at), min(day, own_day if is_busy else fleets_day)
            )
        self._heard = heard

    def keep(self) -> None:
        """For the disk's thread. The first call reads what earlier boots have noted."""
        if self._written is None:
            with suppress(OSError, Damaged):  # Without it, the summaries tell nearly as much.
                kept = unchecked(self._path.read_bytes())
                self._members, self._heard = msgpack.decode(kept, type=_Kept)
        elif self._written != self._heard:
            write_private(self._path, checked((self._members, self._heard)))
        self._written = self._heard

    def first_days(self, accounts: Mapping[int, Account]) -> dict[int, int]:
        """By craft that is out of reach."""
        today, found = self._grid.day(time.time()), dict[int, _Heard]()
        craft, roster, noted = self._craft, self._craft.roster, self._until_today(accounts)
        notes = (note for card in craft.cards.values() for note in card.presence.notes)
        handed = (note.crafts for note in notes if isinstance(note, HandedOver))
        leaving = roster.handing_over.difference(roster.stations, *handed)
        for member in craft.others.difference(self._in_reach()) | leaving:
            newest, at = self._newest(member, accounts)
            own = newest and min(newest, self._day(at))  # A summary may come by way of others.
            heard = noted.get(member, _Heard(own or today, 0))
            found[member] = _Heard(max(heard.by_clock, own), max(heard.by_rows, own))
        if len(found) <= QUORUM:
            return {member: its.by_clock for member, its in found.items() if member not in leaving}
        # One that has sunk, or was never heard, has saved only while two others were unheard.
        with_others = sorted(its.by_rows for its in found.values())[QUORUM]
        return {
            member: max(day, with_others) if member in leaving or not day else day
            for member, (_, day) in found.items()
        }
