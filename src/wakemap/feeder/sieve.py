"""Takes out of a backlog's entries the rows that are not to be sent: another feed's targets,
repeats of an earlier run's rows (see `repeats`), and what the fleet may have (see `replays`)."""

import asyncio
import time
from dataclasses import dataclass

from wakemap.client import Unavailable
from wakemap.feeder.backlog import Backlog, Entry, Label
from wakemap.feeder.courier import Courier, Tally
from wakemap.feeder.fleet import Fleet
from wakemap.feeder.repeats import Repeats, lasting
from wakemap.feeder.replays import Replays
from wakemap.feeder.stop import Stop
from wakemap.readers.live import SENT_BY_ANOTHER
from wakemap.readers.reports import REPEATED, Skipped, track_number


@dataclass
class Sieve:
    fleet: Fleet
    own: Backlog
    skipped: Skipped
    tally: Tally
    repeats: Repeats
    sends_all: bool
    again: bool

    def __post_init__(self) -> None:
        self._replays = Replays(self.fleet, self.own.path.parent, self.skipped)

    async def sift(
        self, backlog: Backlog, entries: list[Entry], name: str, courier: Courier, stop: Stop
    ) -> bool:
        """`name` is that of the backlog's sensors. False if it must stop before a craft can tell.
        The entries then stay on disk."""
        label, run, own = backlog.label, backlog.path.stem, self.own.label
        is_same = (
            label and own and (lasting(label.url), label.twin) == (self.repeats.source, own.twin)
        )
        if label:
            self._leave_targets(entries, label)
        if is_same and not self.again:
            self._skip(REPEATED, self.repeats.sift(entries, run, self.fleet.id, self.own.path.stem))
        sources = [f"{sensor} {name}" for sensor in ("ais", "guessed radar")]
        while not self.sends_all:
            try:
                aside = await self._replays.sift(entries, courier.able[0], sources, run)
            except Unavailable as error:
                courier.check()
                self.tally.trouble = str(error)
                await asyncio.sleep(0.5)
                if time.monotonic() >= stop.last_s:
                    return False
            else:
                self.tally.total -= aside
                break
        if is_same:
            self.repeats.note(entries, run, self.fleet.id)
        return True

    def _leave_targets(self, entries: list[Entry], label: Label) -> None:
        """Those that another feed of the same fleet has taken."""
        fellows = {*label.fellows, track_number(label.fleet)}
        for entry in (entry for entry in entries if fellows.intersection(entry.rivals)):
            heard, entry.radar_runs = len(entry.rows), None
            entry.rows = [row for row in entry.rows if row[6]]
            self._skip(SENT_BY_ANOTHER, heard - len(entry.rows))

    def _skip(self, reason: str, rows: int) -> None:
        if rows:
            self.tally.total -= rows
            self.skipped.add(reason, count=rows)
