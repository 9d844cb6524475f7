"""All that the core asks of the world: batches to fold, datagrams to send, records to put on disk.

The driver drains them in that order after each call, the folds from `Craft.take_fold`. One commit
is in flight at a time, and whatever must follow an fsync waits in `when_durable`.
"""

from collections import Counter, deque
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from functools import wraps
from random import Random
from statistics import median
from typing import Any, NamedTuple, Protocol, TypeVar, cast

SLOW_DISK_S = 1.0  # An fsync takes milliseconds, and a sensor sends a batch a second.
_LATE = 3.0
"""A disk that is always slow is still used, until a commit takes this many times its usual."""

SHELF = "shelf/"
"""Begins the key of a record that belongs on the shelf, by its key in hex. No boot is given it."""


class Shelf(Protocol):
    """What the records of `SHELF` have left on the disk. Writing those may fail in silence."""

    def get(self, key: bytes) -> bytes | None:
        """None also if it cannot be read."""

    def piece_keys(self) -> Iterable[bytes]:
        """All but those of pages."""


class _NoShelf:
    def get(self, key: bytes) -> None:
        return None

    def piece_keys(self) -> Iterable[bytes]:
        return ()


_Method = TypeVar("_Method", bound=Callable[..., Any])


def unfailing(method: _Method) -> _Method:
    """It changes the core by input that has been checked, so any error is a fault. That ends the
    craft at the next draining, even if a caller has taken it for a malformed message."""

    @wraps(method)
    def guarded(part: Any, *args: Any, **options: Any) -> Any:
        try:
            return method(part, *args, **options)
        except Exception as error:
            part._io.fault = error
            raise

    return cast(_Method, guarded)


class Folded(NamedTuple):
    body: bytes
    fine: bytes
    piece: bytes
    draft: bytes = b""
    tallies: tuple[bytes, ...] = ()
    spares: tuple[bytes, ...] = ()
    """See `drafts`. What the old draft had, and the new one lacks, must be in the tallies."""
    days: tuple[int, int] | None = None
    """The first and the last to which the batch adds."""


class Fold(NamedTuple):
    """Add `rows` to all three sums, and call `done` before anything else: with None if that failed.

    What the driver writes to `Effects` meanwhile reaches the disk together with the summary.
    """

    stream: int
    """The boot. It is a retired craft's for a call that was in doubt there."""
    body: bytes
    """From before this step, so it may lack the last few batches of `fine`."""
    fine: bytes
    piece: bytes | None
    """The sum of the boot's own feeds so far. None for a guest, whose piece is that batch alone."""
    rows: Any
    done: Callable[[Folded | None], None]
    ends_step: bool = True
    """If not, the next fold replaces the new body, which therefore needs only its counts."""
    is_repeat: bool = False
    """The head has these rows already, so only the piece is used."""
    call: tuple[int, int, int] = 0, 0, 0
    position: int = 0
    """Among the batches of its stream, from 1."""
    earlier: int = 0
    """The batches and repeats of the head before it."""
    draft: bytes = b""
    """That of `fine`, if this disk has it."""


@dataclass(slots=True)
class _Commit:
    began: float
    records: dict[str, bytes] = field(default_factory=dict)
    waiters: list[Callable[[], None]] = field(default_factory=list)


class Effects:
    def __init__(self, now: float, random: Random, shelf: Shelf | None = None) -> None:
        self.now = now
        """Seconds on a clock that never steps."""
        self.slowness = 1.0
        """Real seconds in each of those. It is more while the craft is short of processor time."""
        self.age_s: Callable[[float], float] = lambda at: self.now - at
        """The real seconds since one of those times."""
        self.real_clock: Callable[[], float] = lambda: self.now
        """For ages that come from elsewhere. It goes on while the craft is starved or suspended."""
        self.shelf: Shelf = shelf or _NoShelf()
        self.random = random
        self.fault: Exception | None = None
        self.datagrams: list[tuple[str, bytes]] = []
        self.frames: list[bytes] = []
        """To broadcast."""
        self.air_bytes = Counter[str]()
        """Of all frames so far, by what they are for."""
        self.before_commit: Callable[[], None] = lambda: None
        """May add records that are not worth a commit of their own."""
        self.commit_s = 0.0
        """What a commit usually takes."""
        self._commits_s = deque([0.0] * 3, maxlen=3)
        self._next: _Commit | None = None
        self._flight: _Commit | None = None

    def write(self, key: str, value: bytes) -> None:
        if self._next is None:
            self._next = _Commit(self.now)
        self._next.records[key] = value

    def when_durable(self, then: Callable[[], None]) -> None:
        """Calls `then` once all that was written so far is on disk, after all earlier waiters."""
        commit = self._next or self._flight
        if commit is None:
            then()
        else:
            commit.waiters.append(then)

    @property
    def overdue_s(self) -> float:
        """A full or failing disk looks like a slow one, since the driver retries a commit."""
        commit = self._flight or self._next
        allowed_s = max(SLOW_DISK_S, _LATE * self.commit_s)
        return max(self.now - commit.began - allowed_s, 0.0) if commit else 0.0

    @property
    def disk_is_slow(self) -> bool:
        return self.overdue_s > 0

    def _require_no_fault(self) -> None:
        if self.fault:
            raise RuntimeError("a fault has left the core half changed") from self.fault

    def take_datagrams(self) -> list[tuple[str, bytes]]:
        self._require_no_fault()
        datagrams, self.datagrams = self.datagrams, []
        return datagrams

    def take_frames(self) -> list[bytes]:
        self._require_no_fault()
        frames, self.frames = self.frames, []
        return frames

    def take_commit(self) -> dict[str, bytes] | None:
        """Records to write atomically and fsync, after which the driver calls `committed`."""
        self._require_no_fault()
        if self._flight is not None or self._next is None:
            return None
        self.before_commit()
        self._flight, self._next = self._next, None
        return self._flight.records

    def committed(self) -> None:
        if commit := self._flight:
            self._commits_s.append(self.now - commit.began)
            self.commit_s, commit.began = median(self._commits_s), self.now
            for then in commit.waiters:  # Also those that are added meanwhile, in their turn.
                then()
            self._flight = None
            if self._next:
                self._next.began = self.now
