"""A station's past: the accounts of its archive, and what the days' tables say of a place."""

from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

from wakemap.history import tables
from wakemap.history.accounts import Account, account
from wakemap.history.archive import Archive
from wakemap.history.grid import Grid, Ints
from wakemap.history.places import Place, Total
from wakemap.history.table_files import TableFiles
from wakemap.history.tables import HOURS, LAST_S, Table


class Told(NamedTuple):
    whole: dict[str, Any]
    periods: list[dict[str, Any]]


class Past:
    """For the archive's thread. `generations` are always the roster's, by craft."""

    def __init__(self, grid: Grid, archive: Archive, folder: Path) -> None:
        self._grid, self._archive, self._files = grid, archive, TableFiles(grid, folder)
        self._accounts: dict[int, Account] = {}
        self._generations: Mapping[int, int] = {}
        self._opening = -1
        self._keys: dict[int, int] = {}
        """By day, that of the tallies which count."""
        self.days: list[int] = []
        """All that have any, in order."""

    def accounts(self, generations: Mapping[int, int]) -> Mapping[int, Account]:
        """Later calls change none that this has returned."""
        archive = self._archive
        if self._opening != (opening := archive.open()):
            archive.changed.update(archive.crafts())
            self._accounts, self._keys, self.days, self._opening = {}, {}, [], opening
        archive.changed.update(dict(generations.items() - self._generations.items()))
        self._generations = generations
        for craft in [*archive.changed]:
            new = account(archive.entries(craft), generations.get(craft, 0))
            old = self._accounts.get(craft, Account())
            for day, _, key in np.vstack([old.counted, new.counted]).tolist():
                self._keys[day] = self._keys.get(day, 0) ^ key
            self._accounts = self._accounts | {craft: new}
            archive.changed.remove(craft)
            if not archive.changed:
                self._keys = {day: key for day, key in self._keys.items() if key}
                self.days = sorted(self._keys)
        return self._accounts

    def ask(self, place: Place, periods: Sequence[range], generations: Mapping[int, int]) -> Told:
        """What a place has had in each of some spans of days, and in all of them together."""
        self.accounts(generations)
        return next(filter(None, self.asking(place, periods)))

    def asking(self, place: Place, periods: Sequence[range]) -> Iterator[Told | None]:
        """The same. It yields None after each day's work, so that questions can take turns."""

        def nothing() -> Total:
            return Total(np.zeros((len(at), tables.COLUMNS)), np.zeros(len(at)))

        at, found = place.squares, []
        whole, blank = nothing(), place.figures(nothing())
        for days in periods:
            total = None
            for day in days:
                if day in self._keys and (rows := self._rows(day, at)).any():
                    total, rows = total or nothing(), place.of_day(rows)
                    np.add(total.sums, rows, out=total.sums)
                    last_t = rows[:, LAST_S].astype(float).round() + self._grid.start(day)
                    np.copyto(total.last_t, last_t, where=rows[:, HOURS] > 0)
                yield None
            found.append(place.figures(total) if total else blank)
            if total:
                np.add(whole.sums, total.sums, out=whole.sums)
                np.maximum(whole.last_t, total.last_t, out=whole.last_t)
        yield Told(found[0] if len(found) == 1 else place.figures(whole), found)

    def make_room(self) -> None:
        """It needs no archive, which a full disk may keep shut."""
        self._files.make_room()

    def unmade(self, generations: Mapping[int, int]) -> list[tuple[int, int]]:
        """The days whose tables are worth making, with their keys."""
        self.accounts(generations)
        return self._files.unmade(self._keys)

    def make(self, day: int, generations: Mapping[int, int]) -> None:
        """So that no question waits for its table."""
        self.accounts(generations)
        self._rows(day, np.zeros(0, np.int64))

    def _rows(self, day: int, squares: Ints) -> Table:
        if (rows := self._files.read(day, self._keys.get(day, 0), squares)) is not None:
            return rows
        self.accounts(self._generations)  # A draft may have been replaced since the last turn.
        every = [own.counted[own.counted[:, 0] == day] for own in self._accounts.values()]
        counted = np.vstack([Account().counted, *every])
        tallies = map(self._archive.read, counted[counted[:, 2].argsort(), 1].tolist())
        rasters = ((its.label.craft, raster) for its in tallies for raster in its.rasters)
        table = tables.table(self._grid, (its for its in rasters if its[1].day == day))
        self._files.write(day, self._keys.get(day, 0), table)
        return table[squares]
