"""Chooses a pipe's road, while its bytes wait in a spool.

1. A pipe that runs to its end at the speed of a file is that file.
2. It is a *recording* if its times outrun the clock and are old, or lie in hours that this ledger
   has fed. A recording is fed as a file that grows, so the ledger knows its rows.
3. Any other pipe is live, once a row shows that, or its receiver keeps talking without one. So is a
   recording once it has caught up (see `pacing`), and a text that goes on from a live one (see
   `leftovers` and `repeats`). It then stays live.
4. While a pipe that has shown nothing is silent, its feeder sends what earlier ones have left.
"""

import math
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from threading import Event, Thread

from wakemap.errors import WakemapError
from wakemap.feeder import hours, migrate, repeats
from wakemap.feeder.backlog import Backlog
from wakemap.feeder.leftovers import Leftovers, set_aside
from wakemap.feeder.pacing import PRESENT_S, Pacing
from wakemap.readers import mavlink, nmea, piped, ports
from wakemap.readers.options import FileOptions
from wakemap.readers.reports import SourceError, track_number
from wakemap.readers.spool import Spool, State

Feed = Callable[[Path, bool], None]
"""Saves all of a file, or raises. It is told whether the recording is whole."""
Idle = Callable[[Callable[[], bool]], None]
"""Runs a live feed without rows, until that says so."""

_TRIAL_S = 5.0
"""A pipe without times of the present is live if it goes on for so long, and outruns no clock."""
_QUIET_S, _SILENT_S, _EVERY_S = 3.0, 15.0, 20.0
"""What has come is fed after so long a pause of a recording, or of any other pipe; or so often."""
_LOGGED_S, _SAID_S = 60.0, 40.0
"""By a log's own clock, rows are old after the first. A lack of rows is named after the next."""
_HEAD_LINES = 3
"""So many lines without a row are a header or a greeting, and no loss."""
_UNREAD_BYTES, _LARGE_BYTES, _GRAIN_S = 1 << 16, 1 << 26, 0.25


def _talks(data: bytes) -> bool:
    return bool(mavlink.ANY_FRAME.search(data) or nmea.SENTENCE.search(data.decode("latin-1")))


class Piping:
    def __init__(
        self,
        pipe: ports.Pipe,
        state_dir: Path,
        apis: list[str],
        options: FileOptions,
        say: Callable[[str], None],
        feed: Feed,
        is_ours: Callable[[str], bool | None],
        idle: Idle | None = None,
    ) -> None:
        """`is_ours` tells whether what went live to the fleet of that id need not go again."""
        self._pipe, self._folder, self._options, self._say = pipe, state_dir, options, say
        self._feed, self._leftovers = feed, Leftovers(state_dir, options, say, is_ours)
        Backlog.heed_restored(state_dir)
        migrate.spool_named_pipe(state_dir, State(pipe.name, apis))
        Backlog.hand_back_all(state_dir)
        read_by = f"{track_number(ascii(options)):x}"
        self._spool = Spool.new(state_dir, State(pipe.name, apis, read_by))
        self._pacing, self._is_recording = Pacing(), options.start_t is not None
        self._is_fast, self._can_be_live = False, True
        self._idle, self._dates = idle, piped.Dates(options)
        self._talked_s = list[float]()
        """When it first gave a sentence or a frame, and when last."""
        self._failure = ""
        """Of the last attempt to feed it."""
        self.was_stopped = False
        self.problem = ""
        """Why some of a recording is not saved, and where it is."""

    def run(self, is_dry: bool = False) -> piped.Piped | None:
        """Returns once the pipe has ended, or with what a live source is to read."""
        try:
            self._open()
            is_live = self._spool.state.is_live or self._follow(is_dry)
        except KeyboardInterrupt:
            self.was_stopped, is_live = True, self._stop()
        if not is_live:
            return None
        return piped.Piped(self._pipe, [*self._leftovers.undecoded(self._spool), self._spool])

    def _open(self) -> None:
        if not self._pipe.is_readable(_QUIET_S):
            self._wait()
        while self._take(1.0) >= ports.FILE_BYTES_PER_S:
            self._is_fast = True
        self._is_fast |= self._pipe.has_ended
        self._spool = self._leftovers.join(self._spool)
        self._is_recording |= self._spool.state.is_recording

    def _wait(self) -> None:
        """Rule 4."""
        if not self._idle:
            self._pipe.is_readable(None)
            return
        size = self._spool.size
        with self._taking():
            self._idle(lambda: self._spool.size > size or self._pipe.has_ended)

    def _take(self, seconds: float) -> int:
        spool, end_s = self._spool, time.monotonic() + seconds
        size, arrivals = spool.size, spool.arrivals
        while not self._pipe.has_ended and (left_s := end_s - time.monotonic()) > 0:
            if self._pipe.is_readable(left_s) and self._pipe.move(spool.fileno()):
                is_soon = (now_s := time.monotonic()) < arrivals[-1][1] + _GRAIN_S
                arrivals.append((spool.size, arrivals.pop()[1] if is_soon else now_s))
        return spool.size - size

    def _resume(self, is_all: bool) -> bool:
        self._spool = self._leftovers.resume(self._spool, is_all) or self._spool
        return self._spool.state.is_live

    def _follow(self, is_dry: bool) -> bool:
        """Whether it has proved live."""
        spool, seen, compared, tried, began_s = self._spool, 0, 0, 0, time.monotonic()
        grown_s, due_s, rested_s = began_s, began_s + _EVERY_S, began_s
        while not self._pipe.has_ended:
            if compared < (compared := spool.size) and self._resume(is_all=False):
                return True
            if self._leftovers.is_undecided:
                self._is_fast = False
                if not (self._take(_QUIET_S) or self._pipe.has_ended):
                    self._wait()
                continue
            now_s, before, seen = time.monotonic(), seen, spool.size
            grown_s = now_s if seen > before else grown_s
            if times := self._times(before, seen):
                self._pacing.add(now_s, times)
            elif _talks(spool.read(max(before, seen - piped.HEAD_BYTES), seen)):
                self._talked_s = [*self._talked_s[:1], now_s]
            self._is_recording = self._is_recording or self._proves_recording(bool(times))
            if is_dry or (not self._is_recording and self._proves_live()):
                self._leftovers.make_live(spool, 0)
                return True
            may_be_wrong = self._options.start_t is None or not self._dates.are_a_logs
            if (
                self._is_recording
                and times
                and self._pacing.has_caught_up(time.time(), may_be_wrong)
            ):
                return self._end_recording(spool.line_start(before))
            quiet_s = _QUIET_S if self._is_recording else _SILENT_S
            is_due = now_s - grown_s >= quiet_s or now_s >= due_s
            if not (self._is_recording or self._pacing.first):
                if now_s - grown_s >= _QUIET_S:
                    self._wait()
                elif now_s - began_s >= _SAID_S:
                    self._say("Waiting: the pipe gives no sentence, and no row that can be read.")
                    began_s = math.inf
            elif is_due and now_s >= rested_s and tried < (tried := spool.line_start(seen)):
                self._feed_so_far(tried)
                took_s = time.monotonic() - now_s  # Each pass reads it all, so they grow rarer.
                rested_s, due_s = now_s + 3 * took_s, now_s + 3 * took_s + _EVERY_S
            self._is_fast = False
            self._take(1.0)
        if self._resume(is_all=True):
            return True
        self._feed_last(spool.size)
        spool.delete()
        return False

    def _times(self, start: int, end: int) -> list[float]:
        """Of a long stretch, only those at its ends."""
        spool, size, found = self._spool, piped.HEAD_BYTES, []
        try:
            for at in (start, end - size) if end - start > 2 * size else (start,) * (start < end):
                found += self._dates.of(spool, at, at + size if end - start > 2 * size else end)
        except SourceError:
            self._can_be_live = False
        return found

    def _proves_recording(self, has_news: bool) -> bool:
        if not (first := self._pacing.first):
            return not self._can_be_live or self._spool.size >= _UNREAD_BYTES
        old_s = _LOGGED_S if self._dates.are_a_logs else PRESENT_S
        if (has_outrun := self._pacing.has_outrun) and first.first_t < time.time() - old_s:
            return True
        if has_news and has_outrun and not self._leftovers.has_copies:
            has_outrun = not repeats.were_taken(
                self._folder, self._pipe.name, self._dates.first_rows
            )
        return has_news and hours.were_fed(self._folder, first.first_t, or_heard=has_outrun)

    def _proves_live(self) -> bool:
        if not (first := self._pacing.first):
            return bool(self._talked_s) and self._talked_s[-1] - self._talked_s[0] >= _TRIAL_S
        is_present = abs(first.last_t - time.time()) < PRESENT_S
        return is_present or self._pacing.lasted_s >= _TRIAL_S

    @contextmanager
    def _taking(self) -> Iterator[None]:
        """Its writer is not held up meanwhile, and its rows keep their times of arrival."""

        def take() -> None:
            with suppress(OSError):  # The next attempt raises it.
                while not (is_done.is_set() or self._pipe.has_ended):
                    self._take(_GRAIN_S)

        is_done = Event()
        (thread := Thread(target=take)).start()
        try:
            yield
        finally:
            is_done.set()
            thread.join()

    def _feed_until(self, end: int, is_whole: bool) -> None:
        spool = self._spool
        self._is_recording = True
        spool.note(is_recording=True, has_ended=self._pipe.has_ended)
        is_all = self._pipe.has_ended and end == spool.size
        with self._taking():
            self._feed(spool.path if is_all else spool.copy(end, spool.folder / "part"), is_whole)
        self._failure = ""

    def _feed_so_far(self, end: int) -> None:
        """What is wrong with a part may be right in the whole."""
        try:
            self._feed_until(end, is_whole=False)
            self._spool.note(saved=end)
        except WakemapError as error:
            if not self._failure:
                self._say(f"The pipe's rows are not saved yet: {error}")
            self._failure = str(error)
            is_unread = isinstance(error, SourceError) and not self._can_be_live
            if is_unread and end < ports.FILE_BYTES_PER_S:
                self._keep(self._spool.size, str(error))
                self._spool.delete()
                raise WakemapError(self.problem) from None

    def _feed_last(self, end: int) -> None:
        try:
            self._feed_until(end, is_whole=True)
        except WakemapError as error:
            self._keep(end, str(error))

    def _end_recording(self, end: int) -> bool:
        self._feed_last(end)
        if self.problem:
            self._spool.note(refused=end)
            self._say(f"The pipe is live from here on, but its start is not saved: {self.problem}")
        (self._spool.folder / "part").unlink(missing_ok=True)
        self._leftovers.make_live(self._spool, end)
        return True

    def _keep(self, end: int, cause: str) -> None:
        """A large text that came as fast as a file would only fill the disk at each attempt."""
        if not end:
            self.problem = cause
        elif self._is_fast and end > _LARGE_BYTES:
            self.problem = f"{cause}\nThe pipe's text is not kept, so it must be piped again."
        else:
            self.problem = f"{cause}\nThe pipe's text is kept in {set_aside(self._spool, end)}."

    def _stop(self) -> bool:
        """Whether what it has is live, and so can still be sent."""
        if not self._is_recording and not self._is_fast:
            self._spool = self._leftovers.join(self._spool)
            self._spool.written_t = time.time()
            is_live = self._spool.state.is_live or self._resume(is_all=True)
            if is_live or self._leftovers.make_live_if_present(self._spool):
                return True
        spool = self._spool
        is_saved = not any(its.strip() for its in spool.parts(spool.state.saved, spool.size))
        if not self._is_recording and spool.line_start(spool.size) == spool.size < _UNREAD_BYTES:
            has_rows = self._pacing.first or self._times(0, spool.size) or not self._can_be_live
            is_saved |= not has_rows and spool.read(0, spool.size).count(b"\n") <= _HEAD_LINES
        if spool.size and spool.state.pipe and not self._pipe.has_ended:
            self.problem = "" if is_saved else "interrupted. The pipe's next feeder sends the rest."
            return False
        if not is_saved:
            self._keep(
                spool.size, "interrupted. Feed it again for the rest; no row will count twice."
            )
        spool.delete()
        return False
