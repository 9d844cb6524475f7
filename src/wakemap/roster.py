"""The fleet's craft, its API keys and its patterns' names. The fleet's authority signs it."""

from math import inf
from typing import Annotated, NamedTuple

import msgspec

CraftId = Annotated[int, msgspec.Meta(ge=0, lt=1 << 16)]
MOST_IDS = 1 << 16
"""That a fleet ever gives out."""


class Moment(NamedTuple):
    """Of a discard, on the administrator's machine."""

    boot: str
    """Tells two commands apart. Since release 0.7.0 it is random, and `uptime_s` is 0."""
    booted_at: float | None
    """In Unix time. Release 0.7.0 gave none, and 0.6.0 only from a clock that was steered."""
    uptime_s: float
    confirmed: bool = False
    """The craft itself has told a command that it had the discard."""
    craft_t: float | None = None
    """The same moment by the craft's clock, or by its fellows' if it was out of reach."""
    round: int | None = None
    """Of the craft's last boot by then, if it answered."""
    feeds: tuple[tuple[int, int, int], ...] = ()
    """The stream and serial of its last few feeds by then, and the last call of each."""
    has_ended: bool = False
    """That last boot could save no more."""
    seen: int | None = None
    """The stream of the last boot that other craft knew of by then, if `round` falls short."""

    @property
    def name(self) -> str:
        return f"{self.boot} {self.uptime_s:.6f}"

    @property
    def fleet_t(self) -> float:
        return self.t if self.craft_t is None else self.craft_t

    def is_before(self, round_: int) -> bool:
        """Whether a boot of that round is known to have begun after the discard."""
        return self.round is not None and self.round < round_

    def is_after(self, round_: int) -> bool:
        """Whether a boot of that round is known to have ended before the discard."""
        return self.round is not None and round_ < self.round + self.has_ended

    def names(self, stream: int, serial: int, number: int) -> bool:
        """Whether that call is known to have come before the discard."""
        return any(feed[:2] == (stream, serial) and number <= feed[2] for feed in self.feeds)

    @property
    def t(self) -> float:
        return -inf if self.booted_at is None else self.booted_at + self.uptime_s


class Making(NamedTuple):
    """Of an API key. The greater is the newer."""

    ms: int = 0
    """Unix time on the administrator's machine, or just after the newest key that it knew of."""
    salt: str = ""
    """The key follows from this and the authority's secret."""
    after: tuple[str, ...] = ()
    """The salts of the keys that it was made to replace."""


class Roster(msgspec.Struct, frozen=True):
    """A craft's id is its position in `names`, for good: a retired craft keeps its place."""

    version: int
    names: tuple[str, ...]
    retired: frozenset[int] = frozenset()
    sensor_key_hashes: tuple[str, ...] = ()
    operator_key_hashes: tuple[str, ...] = ()
    founders: int | msgspec.UnsetType = msgspec.UNSET
    """How many craft every bundle lists. Unset until one is added."""
    discards: dict[str, int] | msgspec.UnsetType = msgspec.UNSET
    """Generations above 0, by the craft's name."""
    labels: dict[str, str] | msgspec.UnsetType = msgspec.UNSET
    added_hosts: dict[str, str] | msgspec.UnsetType = msgspec.UNSET
    """By name, for an authority whose folder is restored from before they were added."""
    ca: str | msgspec.UnsetType = msgspec.UNSET
    """A certificate that names the retired craft, once there are any. Clients fetch it."""
    discarded_at: dict[str, Moment] | msgspec.UnsetType = msgspec.UNSET
    """Of each craft's last discard, on the administrator's machine."""
    handing_over: frozenset[int] = frozenset()
    """The retired craft that may still hand over what they hold. The others are shut out."""
    new_keys: frozenset[str] = frozenset()
    dropped_keys: frozenset[str] = frozenset()
    """Hashes of keys that commands have made and dropped, since release 0.6.0. See `rivals`."""
    nonces: dict[str, int] | msgspec.UnsetType = msgspec.UNSET
    """By name, of craft added since then. Two copies of the folder may pick one name and id."""
    retired_hosts: dict[str, str] | msgspec.UnsetType = msgspec.UNSET
    """By name. A restored folder may not know where a craft had moved."""
    makings: dict[str, Making] | msgspec.UnsetType = msgspec.UNSET
    """By hash, of the working keys that commands have made since release 0.8.0."""
    revoked_before_ms: dict[str, int] | msgspec.UnsetType = msgspec.UNSET
    """By kind of key. It also revokes the older keys that a restored folder did not know of."""
    checksum: int | msgspec.UnsetType = msgspec.UNSET
    """Of the area, and all else that every bundle shares. Releases before 0.8.0 gave none."""
    stolen: frozenset[int] = frozenset()
    """The retired craft that were shut out before they had handed over, since release 0.8.0."""

    def revocations(self) -> "Roster":
        """One that adds to any other only its stolen craft, and its keys. See `rivals`."""
        keys = Roster(
            0,
            (),
            sensor_key_hashes=self.sensor_key_hashes,
            operator_key_hashes=self.operator_key_hashes,
            new_keys=self.new_keys,
            dropped_keys=self.dropped_keys,
            makings=self.makings,
            revoked_before_ms=self.revoked_before_ms,
        )
        if not self.stolen:
            return keys
        return msgspec.structs.replace(
            keys,
            retired=self.stolen,
            stolen=self.stolen,
            ca=self.ca,
            names=self.names,  # An id means nothing without them.
            founders=self.founders,
            added_hosts=self.added_hosts,
            nonces=self.nonces,
        )

    def disputes(self, other: "Roster", craft: int) -> bool:
        """Whether the two have given this id to different craft."""
        if craft >= min(len(self.names), len(other.names)):
            return False
        nonces = {(roster.nonces or {}).get(roster.names[craft]) for roster in (self, other)}
        return self.names[craft] != other.names[craft] or len(nonces - {None}) > 1

    def shuts_out(self, craft: int | None) -> bool:
        return craft in self.retired and craft not in self.handing_over

    def generation(self, craft: int) -> int:
        """How often its measurements were discarded. Only the last generation is in the map."""
        return (self.discards or {}).get(self.name(craft), 0)

    def last_discard(self, craft: int) -> Moment | None:
        return (self.discarded_at or {}).get(self.name(craft))

    def has_confirmed_discard(self, craft: int) -> bool:
        """If so, and it lacks that discard, then its disk was lost or put back."""
        return (moment := self.last_discard(craft)) is not None and moment.confirmed

    @property
    def pattern_names(self) -> dict[str, str]:
        """By pattern id. They are users' text."""
        return self.labels or {}

    def name(self, craft: int) -> str:
        return self.names[craft] if craft < len(self.names) else default_name(craft)


def default_name(craft: int) -> str:
    return f"craft-{craft:03d}"
