"""What a pipe's new text has to do with the spools that earlier runs have left.

1. A named pipe's writer may outlast its feeder. Unless its text begins anew, that goes on in the
   same spool, and is live if it was.
2. A text that repeats the end of a live pipe's, as `tail` gives it, is live from there on.
   A copy of a spool does not show where that end is, so it does not count.
3. Bytes that a live run had not decoded go before the new text. A run that was killed before it had
   chosen its road is judged as it would have judged itself, unless the new text has all its bytes.
4. A recording that is not all saved is moved to a file, and named. It may have been stopped because
   it was the wrong one, so nothing sends it unasked.
"""

import fcntl
import mmap
import re
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from wakemap.feeder import hours
from wakemap.feeder.pace import IN_STEP_S
from wakemap.feeder.pacing import PRESENT_S
from wakemap.readers import _header, mavlink, nmea, piped
from wakemap.readers.options import FileOptions
from wakemap.readers.ports import FILE_BYTES_PER_S
from wakemap.readers.reports import SourceError
from wakemap.readers.spool import TAIL_BYTES, Spool, note_decoded

_MOST_KEPT = 16
"""Of live pipes' spools that are all decoded, and serve only for rule 2."""
_LEAST_LINE, _HEAD_LINES = 16, 100


def set_aside(spool: Spool, end: int) -> Path:
    return spool.copy(end, spool.folder.with_name(f"unsent-{spool.folder.name}.txt"))


class Leftovers:
    def __init__(
        self,
        state_dir: Path,
        options: FileOptions,
        say: Callable[[str], None],
        is_ours: Callable[[str], bool],
    ) -> None:
        """`is_ours` tells whether the rows now go to a fleet of that id."""
        self._folder, self._options, self._say, self._is_ours = state_dir, options, say, is_ours

    @contextmanager
    def _ended(self) -> Iterator[list[Spool]]:
        """Feeders that start together look in turn, since each holds all these while it does."""
        with (self._folder / "pipes.lock").open("a") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            yield Spool.ended(self._folder)

    def join(self, own: Spool) -> Spool:
        """Rules 1 and 4. Returns the spool that now has the text."""
        with self._ended() as spools:
            joined: list[Spool] = []
            for spool in [*spools, own]:
                if (spool.state.pipe, spool.state.apis) != (own.state.pipe, own.state.apis):
                    continue
                if not spool.size and spool is not own:
                    spool.delete()
                elif joined and self._goes_on(joined[-1], spool):
                    joined[-1].append(spool)
                else:
                    joined.append(spool)
            *earlier, own = joined
            for spool in (its for its in earlier if not its.state.is_live):
                tail = spool.size - TAIL_BYTES, spool.size
                if spool.size > spool.state.saved and spool.read(*tail) != own.read(*tail):
                    is_resumed = not spool.state.is_recording and self._resume(spool, spools)
                    if is_resumed or self.make_live_if_present(spool):
                        continue
                    path = set_aside(spool, spool.size)
                    self._say(f"An earlier feeder left {path} unsent. Feed it, or delete it.")
                spool.delete()
            for spool in {*spools} - {own}:
                spool.close()
        return own

    def _goes_on(self, old: Spool, new: Spool) -> bool:
        if not old.state.pipe or old.state.has_ended or new.state.is_live:
            return False
        if old.state.is_live and _repeated(old, new):
            return False
        head, lead = piped.context(old, old.size)
        opening, begun = new.read(0, piped.HEAD_BYTES), re.split(rb"[\r\n]", lead)[-1]
        first, *_ = lines = opening.splitlines()[:_HEAD_LINES] or [b""]
        line, *_ = texts = [its[: nmea.MAX_LINE].decode("utf-8-sig", "replace") for its in lines]
        columns = self._options.table.columns
        headers = (at for at, its in enumerate(texts) if _header.names_fields(its, columns))
        if len(first) >= _LEAST_LINE and (head or lead).startswith(first):
            return False
        if (at := next(headers, None)) is not None:  # A new writer may print a greeting first.
            before = b"".join(its + b"\n" for its in lines[:at])
            if not self._times(head, lead, before):
                return False
        whole = lead[: len(lead) - len(begun)]
        if mavlink.ANY_FRAME.search(lead) and not nmea.SENTENCE.search(line):
            begun = b""  # Frames have any bytes, and their checksums tell where one was cut.
        marks = rb"[!$]" if nmea.SENTENCE.search(line) else rb"[,;\t|]"
        if re.search(marks, begun) and self._times(head, whole, first + b"\n"):
            new.note(head=piped.head_of(old))  # The line that was begun has been given up.
            return False
        last, coming = self._times(head, b"", lead), self._times(head, lead, opening)
        return not (old.state.is_live and last and coming and coming[0] < last[-1] - PRESENT_S)

    def _times(self, head: bytes, lead: bytes, data: bytes) -> list[float]:
        with suppress(SourceError):
            return piped.times(self._options, head, lead, data)
        return []

    def make_live_if_present(self, spool: Spool) -> bool:
        """For a text that was cut short before its road was chosen."""
        if spool.state.is_recording or spool.size >= FILE_BYTES_PER_S:
            return False
        times = self._times(spool.state.head, b"", spool.read(0, spool.size))
        if not times or max(abs(t - spool.written_t) for t in times) > PRESENT_S:
            return False
        if hours.were_fed(self._folder, times[0], or_heard=max(times) - min(times) > IN_STEP_S):
            return False
        self.make_live(spool, 0)
        return True

    def make_live(self, spool: Spool, offset: int) -> None:
        """The text before that offset is not to be decoded."""
        note_decoded(spool.folder, offset)
        spool.note(is_live=True)

    def resume(self, own: Spool) -> bool:
        """Rule 2."""
        with self._ended() as spools:
            if passed := self._resume(own, spools):
                self._say(
                    f"An earlier feeder has read the first {passed:,} bytes, so they are "
                    "passed over. Give --again to send them once more."
                )
            for spool in spools:
                spool.close()
        return bool(passed)

    def _resume(self, new: Spool, spools: list[Spool]) -> int:
        """How many of its bytes are passed over."""
        live = [its for its in spools if its.state.is_live and not its.is_copy]
        ends = {its: _repeated(its, new) for its in live}
        best = sorted(filter(ends.__getitem__, ends), key=ends.__getitem__, reverse=True)
        if not (found := next((its for its in best if self._is_ours(its.state.fleet)), None)):
            return 0
        before = max(found.state.before + found.size - ends[found], 0)
        new.note(before=before, head=piped.head_of(found))
        self.make_live(new, ends[found])
        if found.decoded == found.size:
            found.delete()
        return ends[found]

    def undecoded(self, own: Spool) -> list[Spool]:
        """Rule 3."""
        with self._ended() as spools:
            found = []
            spent = [its for its in spools if its.state.is_live and its.decoded == its.size]
            for spool in spools:
                is_kin = (spool.state.pipe, spool.state.apis) == (own.state.pipe, own.state.apis)
                if spool in spent[:-_MOST_KEPT]:
                    spool.delete()
                elif is_kin and spool.state.is_live and spool not in spent:
                    found.append(spool)
                else:
                    spool.close()
        return found


def _repeated(old: Spool, new: Spool) -> int:
    """So many of the new text's first bytes are the last of the old one, perhaps after a header."""
    tail, length = old.read(old.size - TAIL_BYTES, old.size), old.state.before + old.size
    starts = [0, *(found.end() for found in re.finditer(rb"\n", tail[:-_LEAST_LINE]))]
    if len(tail) < _LEAST_LINE or not new.size:
        return 0
    with mmap.mmap(new.fileno(), 0, prot=mmap.PROT_READ) as text:
        header = text.readline()
        for at in {0, len(header) * piped.head_of(old).startswith(header)}:
            if (found := text.find(tail, at, at + length)) >= 0:
                return found + len(tail)
            opening = text[at : at + len(tail)]
            if ending := next((tail[k:] for k in starts if opening.startswith(tail[k:])), b""):
                return at + len(ending)
    return 0
