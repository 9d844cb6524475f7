"""A station's past: the accounts of its archive, and the table of each day.

A table is a file of `history.days/`, named for the tallies in it. It is made again if they change,
or if it is gone.
"""

from collections.abc import Mapping, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

from wakemap.credentials import make_private_folder, write_private
from wakemap.history import tables
from wakemap.history.accounts import Account, account
from wakemap.history.archive import Archive
from wakemap.history.grid import Grid
from wakemap.history.places import Place, Total
from wakemap.history.tables import HOURS, LAST_S, Table


class Told(NamedTuple):
    whole: dict[str, Any]
    periods: list[dict[str, Any]]
    accounts: Mapping[int, Account]
    """From which that was told."""
    days: list[int]
    """All that have a tally, in order."""


class Past:
    """For the archive's thread. `generations` are always the roster's, by craft."""

    def __init__(self, grid: Grid, archive: Archive, folder: Path) -> None:
        self._grid, self._archive, self._folder = grid, archive, folder / "history.days"
        self._accounts: dict[int, Account] = {}
        self._generations: Mapping[int, int] = {}
        self._opening = -1
        self._keys: dict[int, int] = {}
        """By day, that of the tallies which count."""

    def accounts(self, generations: Mapping[int, int]) -> Mapping[int, Account]:
        """Later calls change none that this has returned."""
        archive = self._archive
        if self._opening != (opening := archive.open()):
            archive.changed.update(archive.crafts())
            self._accounts, self._keys, self._opening = {}, {}, opening
        archive.changed.update(dict(generations.items() - self._generations.items()))
        self._generations = generations
        for craft in [*archive.changed]:
            new = account(archive.entries(craft), generations.get(craft, 0))
            old = self._accounts.get(craft, Account())
            for day, _, key in np.vstack([old.counted, new.counted]).tolist():
                self._keys[day] = self._keys.get(day, 0) ^ key
            self._accounts = self._accounts | {craft: new}
            archive.changed.remove(craft)
        self._keys = {day: key for day, key in self._keys.items() if key}
        return self._accounts

    def ask(self, place: Place, periods: Sequence[range], generations: Mapping[int, int]) -> Told:
        """What a place has had in each of some spans of days, and in all of them together."""
        accounts, at = self.accounts(generations), place.squares
        whole, found = Total(np.zeros((len(at), tables.COLUMNS)), np.zeros(len(at))), []
        for days in periods:
            total = Total(np.zeros(whole.sums.shape), np.zeros(len(at)))
            for day in filter(self._keys.__contains__, days):
                rows = place.of_day(self._table(day).take(at, axis=0))
                np.add(total.sums, rows, out=total.sums)
                last_t = rows[:, LAST_S].astype(float).round() + self._grid.start(day)
                np.copyto(total.last_t, last_t, where=rows[:, HOURS] > 0)
            found.append(place.figures(total))
            np.add(whole.sums, total.sums, out=whole.sums)
            np.maximum(whole.last_t, total.last_t, out=whole.last_t)
        figures = found[0] if len(found) == 1 else place.figures(whole)
        return Told(figures, found, accounts, sorted(self._keys))

    def unmade(self, generations: Mapping[int, int]) -> list[tuple[int, int]]:
        """The days that have no table yet, with their keys. It removes the tables that are old."""
        self.accounts(generations)
        wanted = {self._path(day).name: (day, key) for day, key in self._keys.items()}
        for path in self._folder.glob("*"):
            if not wanted.pop(path.name, None):
                path.unlink()
        return [*wanted.values()]

    def make(self, day: int, generations: Mapping[int, int]) -> None:
        """So that no question waits for its table."""
        self.accounts(generations)
        if day in self._keys:
            self._table(day)

    def _path(self, day: int) -> Path:
        return self._folder / f"{day}-{self._keys[day]:x}.5"

    def _table(self, day: int) -> Table:
        shape = self._grid.size, tables.COLUMNS
        with suppress(OSError, ValueError):
            return np.asarray(np.memmap(self._path(day), np.float32, "r", shape=shape))
        every = [own.counted[own.counted[:, 0] == day] for own in self._accounts.values()]
        counted = np.vstack(every)
        tallies = map(self._archive.read, counted[counted[:, 2].argsort(), 1].tolist())
        rasters = ((its.label.craft, raster) for its in tallies for raster in its.rasters)
        table = tables.table(self._grid, (its for its in rasters if its[1].day == day))
        with suppress(OSError):  # A full disk only makes answers slow.
            make_private_folder(self._folder)
            write_private(self._path(day), table.tobytes())
        return table
