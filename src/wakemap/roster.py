"""The fleet's craft, its API keys and its names. The fleet's authority signs it."""

from typing import Annotated, Any, NamedTuple

import msgspec

from wakemap.labels import Labels

CraftId = Annotated[int, msgspec.Meta(ge=0, lt=1 << 16)]
MOST_IDS = 1 << 16
"""That a fleet ever gives out."""
FORMAT = 9
"""The newest that this release can read, of all that craft send. See `release`."""
FIRST_FORMAT = 8
"""That a roster can name."""
LEAST_DATE = 1_000_000_000
"""A lower generation, or `Making.ms`, is an earlier release's serial number and no time."""
PLACES = "places"
"""Begins the key of every label of the named places, and no pattern's id. See `wakemap.places`."""


class Making(NamedTuple):
    """Of an API key. The greater is the newer."""

    ms: int = 0
    """Unix time on the administrator's machine, or just after the newest key that it knew of."""
    salt: str = ""
    """The key follows from this and the authority's secret."""
    after: tuple[str, ...] = ()
    """The salts of the keys that it was made to replace."""


class Confirmation(NamedTuple):
    """A craft's reply to its discard: where its calls stood. The greater is the newer."""

    generation: int = 0
    calls: tuple[tuple[int, int, int], ...] = ()
    """The last that had come on each of its latest feeds: a stream, a serial and a number."""

    def covers(self, call: tuple[int, int, int]) -> bool:
        """Whether that call had come before the discard, whatever a repeat of it says."""
        return any(last[:2] == call[:2] and call[2] <= last[2] for last in self.calls)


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
    """Generations above 0, by the craft's name. See `generation`."""
    labels: dict[str, str] | msgspec.UnsetType = msgspec.UNSET
    """Up to format 8: by a pattern's id, its name; and by `PLACES`, all of those."""
    added_hosts: dict[str, str] | msgspec.UnsetType = msgspec.UNSET
    """By name, for an authority whose folder is restored from before they were added."""
    ca: str | msgspec.UnsetType = msgspec.UNSET
    """A certificate that names the retired craft, once there are any. Clients fetch it."""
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
    format: int = FIRST_FORMAT
    """The one that every craft writes. It never falls. Earlier releases' rosters name none."""
    discarded_at: dict[str, list[Any]] | msgspec.UnsetType = msgspec.UNSET
    """By name, when a release up to 0.8.0 last discarded it. See `node.writing.migrate`."""
    confirmations: dict[str, Confirmation] | msgspec.UnsetType = msgspec.UNSET
    """By name, of the last discard that the craft itself answered."""
    shore: frozenset[int] | msgspec.UnsetType = msgspec.UNSET
    """See `stations`."""
    namings: dict[str, int] | msgspec.UnsetType = msgspec.UNSET
    """Up to format 8: by label, how often it has changed. The greater count's text holds."""
    namer: int | msgspec.UnsetType = msgspec.UNSET
    """The craft that signed this in the authority's place, for an operator. It has only names."""
    time_zone: str | msgspec.UnsetType = msgspec.UNSET
    """Of the fleet's civil days, by its IANA name, unless that is UTC. It never changes."""
    operators: frozenset[str] | msgspec.UnsetType = msgspec.UNSET
    """From format 9: all for whom a key was made, so that a restored folder can renew those."""
    values: Labels | msgspec.UnsetType = msgspec.UNSET
    """From format 9: the names and places. They travel beside what is signed. See `rivals`."""

    def without_labels(self) -> "Roster":
        unset = msgspec.UNSET
        return msgspec.structs.replace(self, labels=unset, namings=unset, values=unset)

    @property
    def named_at(self) -> int | None:
        return None if self.namer is msgspec.UNSET else self.namer

    def revocations(self) -> "Roster":
        """One that adds to any other only its stolen craft, keys and discards. See `rivals`."""
        keys = Roster(
            0,
            (),
            discards=self.discards,
            confirmations=self.confirmations,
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
            shore=self.shore,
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
        """0, or the Unix second of its last discard. Only the last generation is in the map.

        Releases up to 0.8.0 counted a craft's discards from 1, and those numbers stay valid.
        """
        return (self.discards or {}).get(self.name(craft), 0)

    def generations(self) -> dict[int, int]:
        """Those above 0, by craft."""
        discards = self.discards or {}
        return {craft: discards[name] for craft, name in enumerate(self.names) if name in discards}

    @property
    def last_generation(self) -> int:
        """Of any craft."""
        return max((self.discards or {}).values(), default=0)

    def confirmation(self, craft: int) -> Confirmation:
        return (self.confirmations or {}).get(self.name(craft), Confirmation())

    def next_generation(self, t: float) -> int:
        """It is above every craft's, so the clock only orders commands that are unaware of each
        other."""
        return max(int(t), self.last_generation + 1)

    @property
    def stations(self) -> frozenset[int]:
        """The ids of members that take no batches and keep none. That never changes for an id."""
        return self.shore or frozenset()

    @property
    def all_labels(self) -> dict[str, str]:
        values = (self.values or {}).items()
        return self.labels or {key: its.text for key, its in values if its.text}

    @property
    def pattern_names(self) -> dict[str, str]:
        """By pattern id. They are users' text."""
        return {id_: name for id_, name in self.all_labels.items() if not id_.startswith(PLACES)}

    def name(self, craft: int) -> str:
        return self.names[craft] if craft < len(self.names) else default_name(craft)


def default_name(craft: int) -> str:
    return f"craft-{craft:03d}"
