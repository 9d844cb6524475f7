"""The record of a run: gzipped JSON lines. Times are seconds of the recorder's monotonic clock."""

import gzip
import threading
import zlib
from collections.abc import Iterator
from pathlib import Path
from typing import Any, Literal, Self

import msgspec

from wakemap.errors import WakemapError

FORMAT = 3
WATCHED_S = 3600
Version = dict[str, int]
Finished = dict[str, dict[str, int]]
MarkKind = Literal[
    "fault",  # Says what was done, and demands nothing.
    "cut",  # These craft can still reach two others, so they must save.
    "starved",  # Over this span these craft were short of processor time, and must still save.
    "restart",  # These craft were started in a healthy fleet.
    "recover",  # Nothing now keeps these craft from saving and answering.
    "heal",  # These craft must catch up with all that was saved by now.
    "order",  # The fleet was told to settle, so its digest may change again.
    "reunion",  # A heal just as the inputs stopped: these craft must become identical.
    "death",  # Until `until_s`, these craft went on beside one that had just died...
    "slow",  # ...or was slow.
    "relief",  # The overload ended.
    "hidden",  # Only in records of earlier releases. It excuses nothing.
    "stranded",  # Likewise.
    "fork",  # These craft may have two histories from now on, which can hold one call.
    "image",  # Over this span, these craft ran from a rollback that left nothing to tell.
    "retired",  # Every other craft knows these to be retired.
    "lost",  # These craft are gone but not retired, so what they held back may never be published.
    "failure",  # These craft did what the note says: ended, say, or logged a traceback.
    "quiet",  # Inputs have stopped and links are whole. These craft must agree.
]


class _Line(msgspec.Struct, tag=True, omit_defaults=True, gc=False):
    pass


class Start(_Line):
    """What the fleet held before the run."""

    format: int
    version: Version
    measurements: int
    totals: dict[str, Any] | None = None
    finished: Finished = {}
    repeats: int = 0


class Sums(_Line):
    """What the saved rows add up to: the fields of `sums.Expected`."""

    expected: dict[str, Any]


class Offer(_Line):
    """A batch that a sensor was given."""

    batch: str
    craft: str
    rows: int
    at_s: float
    valid: bool = True
    day: str = ""
    """The past day of which it alone has watched `WATCHED_S`."""


class Write(_Line):
    """One attempt to save a batch. `state` is the craft's word, or empty without a reply."""

    batch: str
    craft: str
    call: str
    started_s: float
    ended_s: float
    state: str
    stream: str = ""
    n: int = 0


class Read(_Line):
    """One attempt to read. Reads of one `session` follow each other and pass their token on."""

    craft: str
    call: str
    started_s: float
    ended_s: float
    status: int
    session: str = ""
    save: Version = {}
    """The save whose token was sent."""
    version: Version = {}
    digest: str = ""
    answer: msgspec.Raw = msgspec.Raw(b"{}")
    """The fields that depend on the summaries alone."""
    finished: Finished = {}
    repeats: int = 0


class Event(_Line):
    """One event of `/v1/watch`. `watch` names the connection."""

    craft: str
    watch: int
    at_s: float
    version: Version


class Days(_Line):
    """A station's answer by day, to a token that covers the days which were saved by `since_s`."""

    since_s: float
    watched_s: dict[str, float]
    missing: list[str]


class Mark(_Line):
    kind: MarkKind
    at_s: float
    craft: list[str] = []
    note: str = ""
    until_s: float = 0.0


class Figure(_Line):
    """A measurement, and the most that it should be. None is a wait that never ended."""

    name: str
    value: float | None
    unit: str
    limit: float | None = None

    @property
    def missed(self) -> bool:
        return self.value is None or (self.limit is not None and self.value > self.limit)


Line = Start | Sums | Offer | Write | Read | Event | Days | Mark | Figure


class Recorder:
    """Any thread may `add`."""

    def __init__(self, path: Path) -> None:
        try:
            self._file = gzip.GzipFile(path, "wb", compresslevel=1)
        except OSError as error:
            raise WakemapError(f"cannot write {path}: {error.strerror}") from error
        self._turn = threading.Lock()

    def add(self, line: Line) -> None:
        with self._turn:
            self._file.write(msgspec.json.encode(line) + b"\n")

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._file.close()


def load(path: Path) -> Iterator[Line]:
    decoder = msgspec.json.Decoder(Line)
    try:
        with gzip.open(path) as file:
            yield from map(decoder.decode, file)
    except (OSError, EOFError, zlib.error, msgspec.DecodeError) as error:
        raise WakemapError(f"{path} is not a whole record of `wakemap chaos`: {error}") from error
