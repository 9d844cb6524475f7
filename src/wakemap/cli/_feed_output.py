"""What `wakemap feed` shows: progress while it runs, the rows of a dry run, and a summary."""

import math
import re
import time
from dataclasses import dataclass, field

import click
import numpy as np
from rich.console import Console
from rich.progress import BarColumn, Progress, TextColumn, TimeElapsedColumn

from wakemap.area import KNOT_M_S
from wakemap.cli import _ask
from wakemap.feeder.courier import Tally
from wakemap.feeder.recorder import FULL
from wakemap.readers import Reports, Skipped
from wakemap.readers.live import LiveSource

_TROUBLE_AFTER_S = 2.0
_LOG_EVERY_S = 30.0


@dataclass(slots=True)
class Summary:
    source: str
    tally: Tally | None
    """None in a dry run."""
    format: str = ""
    live: bool = False
    is_pipe: bool = False
    """A pipe ends, and whoever wrote it may rely on all being saved."""
    interrupted: bool = False
    unsent: str = ""
    """Why some of a pipe's recording is not saved."""
    undecoded: int = 0
    """Bytes of a live pipe that are only in its spool."""
    measurements: int = 0
    first_t: float = math.inf
    last_t: float = -math.inf
    track_breaks: int = 0
    skipped: Skipped = field(default_factory=Skipped)
    absent: list[str] = field(default_factory=list)

    def note(self, reports: Reports, track_breaks: int) -> None:
        self.measurements += len(reports)
        self.track_breaks = track_breaks
        self.first_t = float(reports.t.min(initial=self.first_t))
        self.last_t = float(reports.t.max(initial=self.last_t))

    def print(self, as_json: bool) -> None:
        """On standard output, unless that holds the rows of a dry run."""
        text = _ask.to_json(self._fields()) if as_json else "\n".join(self._lines())
        if self.format:
            click.echo(text, err=self.tally is None)

    def problem(self) -> str:
        """Why the command fails, if it does."""
        tally = self.tally or Tally()
        problems = [self.unsent] if self.unsent else []
        if count := tally.outcomes["invalid"]:
            problems.append(f"{count:,} rows were rejected. {tally.errors['invalid']}")
        if count := tally.outcomes["unknown"]:
            problems.append(
                f"{count:,} rows may or may not be counted: their feed is too old to tell, or "
                "their record is damaged. They are not sent again."
            )
        if not (self.live or self.unsent) and (tally.gave_up or self.interrupted):
            cause = "interrupted" if self.interrupted else f"gave up. {tally.trouble}".rstrip(". ")
            problems.append(f"{cause}. Run it again for the rest; no row will count twice.")
        if self.live and self.is_pipe and tally.waiting:
            cause = f"{tally.waiting:,} rows are not saved. {tally.trouble}".rstrip(". ")
            problems.append(f"{cause}. They are on disk, and the next live feed sends them.")
        if self.undecoded:
            problems.append(f"{self.undecoded:,} bytes wait on disk for the pipe's next feeder.")
        if count := self.skipped.counts[FULL]:
            problems.append(f"{count:,} reports are lost, since the backlog had no room for them.")
        return "\n".join(problems)

    def _fields(self) -> dict[str, object]:
        fields: dict[str, object] = {
            "source": self.source,
            "format": self.format,
            "measurements": self.measurements,
            "skipped": dict(self.skipped.counts),
            "track_breaks": self.track_breaks,
            "warnings": list(self.skipped.notes.values()),
        }
        if tally := self.tally:
            fields |= {state: tally.outcomes[state] for state in ("saved", "invalid", "unknown")}
            fields |= {"saved_earlier": tally.earlier, "waiting": tally.waiting}
            if self.live or self.is_pipe:
                fields["left_to_other_craft"] = tally.outcomes["left"]
        return fields

    def _lines(self) -> list[str]:
        span = ""
        if self.first_t <= self.last_t:
            span = f", from {_ask.utc(self.first_t)} to {_ask.utc(self.last_t)} UTC"
        lines = [f"Read {self.format}: {self.measurements:,} measurements{span}."]
        if self.skipped.counts:
            lines += [f"Skipped {self.skipped.counts.total():,}:", *self.skipped.lines()]
        if self.track_breaks:
            lines.append(f"Broke {self.track_breaks:,} tracks where the position jumps.")
        lines += self.skipped.notes.values()
        if self.absent:
            lines.append(f"{', '.join(self.absent)} could not save, so the others stood in.")
        if tally := self.tally:
            if tally.outside:
                lines.append(f"{tally.outside:,} lie outside the area, and count all the same.")
            if tally.earlier:
                lines.append(f"{tally.earlier:,} were saved by an earlier run, and not sent again.")
            if tally.craft:
                lines.append(f"Saved {tally.outcomes['saved']:,} at {len(tally.craft)} craft.")
            if tally.waiting:
                kept = " They are on disk, and go out at the next start." if self.live else ""
                lines.append(f"{tally.waiting:,} are not saved yet.{kept}")
        return lines


class Display:
    """A bar on a terminal. Elsewhere, a line now and then, and whenever trouble starts or ends."""

    def __init__(self, summary: Summary) -> None:
        self.summary = summary
        self._console = Console(stderr=True, markup=False, highlight=False, emoji=False)
        self._bar = Progress(
            TextColumn("{task.description}"),
            BarColumn(),
            TextColumn("{task.fields[figures]}"),
            TimeElapsedColumn(),
            console=self._console,
            transient=True,
            disable=not self._console.is_terminal,
        )
        self._task = self._bar.add_task("Starting", total=None, figures="")
        self._logged_s = time.monotonic()
        self._well_s = self._troubled_s = time.monotonic()
        self._causes: set[str] = set()
        self._warned: set[str] = set()
        self._bar.start()

    def close(self) -> None:
        if self._bar.live.is_started:
            self._bar.stop()

    def say(self, line: str) -> None:
        self._console.print(line, soft_wrap=True)

    def reading(self, share: float) -> None:
        self._well_s = time.monotonic()
        self._show("Reading", f"{share:.0%}", share)

    def sending(self) -> None:
        if tally := self.summary.tally:
            if tally.total:
                done = tally.total - tally.waiting
                self._show("Saving", f"{done:,} of {tally.total:,}", done / tally.total)
            self._watch(tally.trouble)

    def listening(self, source: LiveSource) -> None:
        tally = self.summary.tally
        if tally:
            figures = f"{tally.outcomes['saved']:,} saved, {tally.waiting:,} waiting"
            figures += f", {source.skipped.counts.total():,} skipped"
            if source.motion.trial_s or source.motion.sentences.doubts:
                figures += ". Later positions must first bear out some velocities."
            self._show("Live", figures, None)
        self._watch(source.trouble or (tally.trouble if tally else "") or source.silence)
        if tally and (error := tally.errors.get("unknown") or tally.errors.get("invalid")):
            self.summary.skipped.notes.setdefault("unsaved", f"Some rows are given up. {error}")
        self.warn()

    def warn(self) -> None:
        for subject, note in self.summary.skipped.notes.items():
            if subject not in self._warned:
                self._warned.add(subject)
                self.say(note)

    def _show(self, step: str, figures: str, share: float | None) -> None:
        # A full bar would stop the clock, and reading is followed by saving.
        total, done = (None, 0.0) if share is None else (1, min(share, 0.999))
        self._bar.update(self._task, description=step, figures=figures, total=total, completed=done)
        if self._bar.disable and time.monotonic() - self._logged_s >= _LOG_EVERY_S:
            self._logged_s = time.monotonic()
            self.say(f"{step}: {figures}")

    def _watch(self, trouble: str) -> None:
        """Each cause is said once, until all has been well for a moment."""
        if not trouble:
            self._well_s = time.monotonic()
            if self._causes and self._well_s - self._troubled_s >= _TROUBLE_AFTER_S:
                self.say("Going on.")
                self._causes = set()
        elif time.monotonic() - self._well_s >= _TROUBLE_AFTER_S or self._causes:
            self._troubled_s = time.monotonic()
            if (cause := re.sub(r"\d+", "", trouble)) not in self._causes:
                self.say(f"Waiting: {trouble}")
            self._causes.add(cause)


def print_header(in_degrees: bool) -> None:
    click.echo(f"time,{'lon,lat' if in_degrees else 'x,y'},sog_kn,cog_deg,track")


def print_reports(reports: Reports) -> None:
    """As CSV that `wakemap feed` reads back."""
    for start in range(0, len(reports), 10_000):
        part = reports[start : start + 10_000]
        times = np.datetime_as_string(np.rint(part.t * 1000).astype("datetime64[ms]")).tolist()
        speed_kn = np.hypot(part.vx, part.vy) / KNOT_M_S
        course_deg = np.degrees(np.arctan2(part.vx + 0.0, part.vy + 0.0)).round(2) % 360
        tracks = [""] * len(part) if part.track is None else part.track.tolist()
        numbers = (column.tolist() for column in (part.east, part.north, speed_kn, course_deg))
        rows = zip(times, *numbers, tracks, strict=True)
        click.echo("\n".join(["{}Z,{:.7f},{:.7f},{:.2f},{:.2f},{}".format(*row) for row in rows]))
