"""What a pipe's new text has to do with the spools that earlier runs have left.

1. A named pipe's writer may outlast its feeder. Unless its text begins anew, that goes on in the
   same spool, and is live if it was.
2. A text that repeats a live pipe's, as `tail` gives it, is live from where that ends, and goes on
   in its spool. Nothing of it is sent while it may yet prove so. A copy of a spool does not show
   where that end is, so it does not count.
3. Bytes that a live run had not decoded go before the new text. A run that was killed before it had
   chosen its road is judged as it would have judged itself, unless the new text has all its bytes.
   Both are for a pipe with the same options and the same fleet, whichever craft it is given.
4. A recording that is not all saved is moved to a file, and named. It may have been stopped because
   it was the wrong one, so nothing sends it unasked.
"""

import fcntl
import re
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from wakemap.feeder import hours
from wakemap.feeder.pace import IN_STEP_S
from wakemap.feeder.pacing import PRESENT_S
from wakemap.readers import _header, mavlink, nmea, piped
from wakemap.readers.options import FileOptions
from wakemap.readers.overlap import NewText, Overlap
from wakemap.readers.ports import FILE_BYTES_PER_S
from wakemap.readers.reports import SourceError
from wakemap.readers.spool import Spool, note_decoded

_MOST_KEPT = 128
"""Of the live pipes' spools that are all decoded, the newest so many stay, and the longest."""
_LEAST_LINE, _HEAD_LINES = 16, 100
_OPEN = Overlap(is_open=True)


def set_aside(spool: Spool, end: int) -> Path:
    return spool.copy(end, spool.folder.with_name(f"unsent-{spool.folder.name}.txt"))


class Leftovers:
    def __init__(
        self,
        state_dir: Path,
        options: FileOptions,
        say: Callable[[str], None],
        is_ours: Callable[[str], bool | None],
    ) -> None:
        """`is_ours` tells whether the rows now go to a fleet of that id, if that is known."""
        self._has_said = self.is_undecided = False
        """Whether all of the text was an older one's at the last `resume`, and that goes on."""
        self.has_copies = False
        """Whether `join` found one. What the folder knows of earlier runs may then be old."""
        self._passed: set[Path] = set()
        """The spools whose bytes it has passed over."""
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
            self.has_copies = any(spool.is_copy for spool in spools)
            for spool in [*spools, own]:
                if not self._is_kin(spool, own):
                    continue
                if not spool.size and spool is not own:
                    spool.delete()
                elif joined and self._goes_on(joined[-1], spool):
                    joined[-1].append(spool)
                else:
                    joined.append(spool)
            *earlier, own = joined
            for spool in (its for its in earlier if not its.state.is_live):
                if spool.size > spool.state.saved and not _begins_with(own, spool):
                    is_resumed = not spool.state.is_recording and self._resume(spool, spools, True)
                    if is_resumed or self.make_live_if_present(spool):
                        continue
                    path = set_aside(spool, spool.size)
                    self._say(f"An earlier feeder left {path} unsent. Feed it, or delete it.")
                spool.delete()
            for spool in {*spools} - {own}:
                spool.close()
        return own

    def _is_kin(self, old: Spool, own: Spool) -> bool:
        """A pipe without a name is known only by its options and its fleet."""
        its, ours = old.state, own.state
        if its.pipe or ours.pipe or its.apis == ours.apis:
            return its.pipe == ours.pipe
        is_ours = self._is_ours(its.fleet) or {*its.apis} & {*ours.apis}
        return its.options in ("", ours.options) and bool(is_ours)

    def _goes_on(self, old: Spool, new: Spool) -> bool:
        if not old.state.pipe or old.state.has_ended or new.state.is_live:
            return False
        if old.state.is_live and NewText(new, self._options).overlap(old, True).is_whole:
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

    def resume(self, own: Spool, is_all: bool) -> Spool | None:
        """Rule 2. Returns the live spool that now has the text. If it `is_all`, no more comes."""
        with self._ended() as spools:
            found, passed = self._resume(own, spools, is_all) or (None, 0)
            if passed:
                self._say(
                    f"An earlier feeder has read the first {passed:,} bytes, so they are "
                    "passed over. Give --again to send them once more."
                )
            for spool in {*spools} - {found}:
                spool.close()
        return found

    def _resume(self, new: Spool, spools: list[Spool], is_all: bool) -> tuple[Spool, int] | None:
        """With how many of its bytes are passed over."""
        text, self.is_undecided = NewText(new, self._options), False
        live = [its for its in spools if its.is_open and its.state.is_live and not its.is_copy]
        found = [
            (overlap, old)
            for old in reversed(live)
            if (overlap := text.overlap(old, is_all)).length
            and self._is_ours(old.state.fleet) is not False
        ]
        if not found:
            return None
        overlap, old = max(found, key=lambda it: (it[0].is_open and not is_all, it[0]))
        length, given = overlap.length, 0
        if overlap.is_whole and old.state.given == old.size == old.decoded:
            ended = re.search(rb"[\r\n]", new.read(length, length + piped.HEAD_BYTES))
            given = ended.end() if ended else 0
            overlap = overlap if ended or length < new.size - nmea.MAX_LINE else _OPEN
        if overlap.is_open and not is_all:
            self.is_undecided = True
            if not self._has_said:
                self._say("Waiting: so far, the pipe has given only what an earlier feeder read.")
            self._has_said = True
            return None
        apis = sorted({*new.state.apis, *old.state.apis * (not old.state.fleet)})
        if overlap.is_whole or overlap.is_open:
            old.note(apis=apis, pipe=new.state.pipe, order=new.state.order)
            old.append(new, new.size if overlap.is_open else length, given)
            return old, length
        new.note(apis=apis, head=piped.head_of(old), fleet=old.state.fleet)
        self._passed.add(old.folder)
        self.make_live(new, length)
        return new, length

    def undecoded(self, own: Spool) -> list[Spool]:
        """Rule 3."""
        with self._ended() as spools:
            found = []
            spent = [its for its in spools if its.state.is_live and its.decoded == its.size]
            longest = sorted(spent, key=lambda spool: spool.size)[-_MOST_KEPT:]
            for spool in spools:
                is_left = spool.state.is_live and spool not in spent
                if spool in spent[:-_MOST_KEPT] and spool not in longest:
                    spool.delete()
                elif is_left and (spool.folder in self._passed or self._is_kin(spool, own)):
                    found.append(spool)
                else:
                    spool.close()
        return found


def _begins_with(new: Spool, old: Spool) -> bool:
    pairs = zip(old.parts(0, old.size), new.parts(0, old.size), strict=True)
    return all(its == ours for its, ours in pairs)
