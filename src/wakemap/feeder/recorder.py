"""Writes what a live source gives into a backlog, as soon as it is heard."""

import asyncio
import math
import shutil
import time

from wakemap.errors import WakemapError
from wakemap.feeder import hours
from wakemap.feeder.ages import stamp
from wakemap.feeder.backlog import Backlog, Entry
from wakemap.feeder.courier import Tally
from wakemap.feeder.outbox import explained
from wakemap.readers.live import LiveSource
from wakemap.readers.radar import Row

FULL = "backlog full"
_MOST_RADARS = 32
_TICK_S, _FRESH_S = 0.5, 10.0


class Recorder:
    def __init__(
        self,
        source: LiveSource,
        backlog: Backlog,
        tally: Tally,
        most_rows: int = 1_000_000,
        spare_bytes: int = 1 << 30,
    ) -> None:
        """Over `most_rows` wait only while the disk has `spare_bytes`. A craft may share it."""
        self._most_rows, self._spare_bytes = most_rows, spare_bytes
        self._source, self._backlog, self._tally = source, backlog, tally
        self._position, self._fixed_s = source.options.radar_at, -math.inf
        self.reported_s: float | None = None
        self._hours = hours.Hours()
        self._radars: dict[str, tuple[int, float]] = {}
        """Each host that has sent targets, with its number, and when it last sent anything."""
        source.on_rows, source.has_room = self._on_rows, lambda: self._room(1) > 0

    def _room(self, rows: int) -> int:
        """How many of so many may wait."""
        room = max(self._most_rows - self._tally.waiting, 0)
        fits = rows <= room or shutil.disk_usage(self._backlog.path).free > self._spare_bytes
        return rows if fits else room

    def tick(self) -> None:
        self._hear(self._source.take())

    async def sync(self) -> None:
        """Time without rows is not worth a write to the card."""
        while True:
            reported_s, piped = self.reported_s, self._source.piped
            await asyncio.gather(self._flush(), asyncio.sleep(_TICK_S))
            while self.reported_s == reported_s and not (piped and piped.is_long):
                await asyncio.sleep(_TICK_S)

    async def _flush(self) -> None:
        backlog, piped, decoded = self._backlog, self._source.piped, self._backlog.decoded
        with explained(backlog.path.parent):
            await backlog.flush()
            if piped and backlog.label:
                piped.settle(decoded, backlog.label.fleet)

    async def keep_hours(self) -> None:
        while True:
            if self._hours.is_due:
                await asyncio.to_thread(self._record_hours, self._hours.take(), False)
            await asyncio.sleep(_TICK_S / 5)

    def close(self) -> None:
        if self.reported_s:
            self._record_hours(self._hours.take(), has_ended=True)

    def _record_hours(self, boxes: hours.Boxes, has_ended: bool) -> None:
        path, label = self._backlog.path, self._backlog.label
        try:
            hours.record(path.parent, path.stem, label.fleet if label else "", boxes, has_ended)
        except WakemapError as error:
            self._source.skipped.notes["hours"] = f"This source's log may count twice: {error}"

    def _on_rows(self, rows: list[Row]) -> None:
        radars, sender = self._radars, self._source.sender
        if sender in radars:
            radars[sender] = radars[sender][0], time.monotonic()
        elif not all(row[6] for row in rows):
            if (number := len(radars)) == _MOST_RADARS:
                number, _ = radars.pop(min(radars, key=lambda host: radars[host][1]))
            radars[sender] = number, time.monotonic()
        if rows:
            self._hear(rows)

    def _tell_radars_apart(self, entry: Entry, now_s: float) -> None:
        source = self._source
        for host in sorted(self._radars, key=self._radars.__getitem__):
            position = entry.position
            if fixed := source.fixes.get(host):
                position = fixed[1][1:] if now_s - fixed[0] <= _FRESH_S else source.options.radar_at
            is_blind = source.skips_radar("" if source.is_joined else host)
            entry.radars.append((position, math.inf if is_blind else now_s - self._radars[host][1]))
        entry.radar = self._radars.get(source.sender, (0,))[0]

    def _hear(self, rows: list[Row]) -> None:
        source, backlog, now_s = self._source, self._backlog, time.monotonic()
        if fixes := source.take_positions():
            self._fixed_s, self._position = now_s, fixes[-1][1:]
        elif now_s - self._fixed_s > _FRESH_S:
            self._position = source.options.radar_at
        room = len(rows) if source.is_pipe else self._room(len(rows))
        if len(rows) > room:
            source.skipped.add(FULL, count=len(rows) - room)
        if rows := rows[:room]:
            self.reported_s = now_s
            self._hours.hear(rows)
        is_spoilt = source.motion.sentences.steps.is_wrong and not source.radar_runs
        is_deaf = is_spoilt or not source.has_heard
        silent_s = math.inf if is_deaf else now_s - source.heard_s
        entry, gained = (
            Entry(
                stamp(source.piped.late_s if source.piped else 0),
                rows,
                self._position,
                silent_s,
                source.radar_runs,
            ),
            len(rows),
        )
        entry.rivals, entry.slack_s = source.rivals, source.slack_s
        if len(self._radars) > 1:
            self._tell_radars_apart(entry, now_s)
        if source.piped:
            backlog.decoded, entry.was_waiting = dict(source.piped.decoded), source.piped.is_opening
        backlog.on_trial[backlog.spool(entry)] = entry
        tried_s = entry.heard[1] - source.motion.trial_s
        while backlog.on_trial:
            number, entry = next(iter(backlog.on_trial.items()))
            if entry.heard[1] > tried_s:
                break
            del backlog.on_trial[number]
            if (upheld := source.motion.upheld(entry.rows)) != entry.rows:
                entry.rows, gained = upheld, gained - len(entry.rows) + len(upheld)
                backlog.spool(entry, instead_of=number)
        self._tally.total += gained
        backlog.unread += gained
