"""Rosters that two copies of the fleet's folder made apart, so that neither has all of the other.

No craft can sign one in their place. So it holds them side by side, and follows their `join`,
until the next command takes them in. No retirement, discard or dropped key is ever undone.

The patterns and places that operators name wait there too, signed by the craft that they asked.
"""

import zlib
from collections.abc import Callable, Iterable
from functools import reduce
from typing import Annotated, NamedTuple

from msgspec import UNSET, Meta, msgpack
from msgspec.structs import replace

from wakemap.roster import Making, Roster

_SEVERAL = b"wakemap rosters\0"
_REVOKING = b"wakemap revocations\0"
"""Before a signed roster of which only the revocations count."""
_MOST = 16  # Each is a copy of the folder that is in use.
_CHECKSUM_BITS = 36  # Of the sum of so many.
MOST_NAMINGS = (1 << 12) - 1
"""Since the newest roster. A rank has room for no more."""
_decode = msgpack.Decoder(Annotated[list[bytes], Meta(min_length=1, max_length=_MOST)]).decode


class Joined(NamedTuple):
    roster: Roster
    signed: bytes
    rank: tuple[int, int]
    """It rises with each roster that changes `signed`."""


def join(newer: Roster, other: Roster) -> Roster:
    """Where they cannot both hold, as with two craft under one id, the newer does."""
    retired = newer.retired | other.retired
    shut_out = (newer.retired - newer.handing_over) | (other.retired - other.handing_over)
    added, dropped = other.names[len(newer.names) :], newer.dropped_keys | other.dropped_keys
    hosts = {name: host for name, host in (other.added_hosts or {}).items() if name in added}
    nonces = {name: nonce for name, nonce in (other.nonces or {}).items() if name in added}
    discards = *(newer.discards or {}).items(), *(other.discards or {}).items()
    confirmations = *(newer.confirmations or {}).items(), *(other.confirmations or {}).items()
    makings = (other.makings or {}) | (newer.makings or {})
    revocations = *(newer.revoked_before_ms or {}).items(), *(other.revoked_before_ms or {}).items()
    revoked_before_ms = dict(sorted(revocations))

    def keys(kind: str, own: tuple[str, ...], others: tuple[str, ...]) -> tuple[str, ...]:
        """The newest last."""
        both = *(key for key in others if key in other.new_keys and key not in own), *own
        made = {key: makings.get(key, Making()) for key in both if key not in dropped}
        working = (key for key in made if made[key].ms >= revoked_before_ms.get(kind, 0))
        return tuple(sorted(working, key=made.__getitem__))

    sensor = keys("sensor", newer.sensor_key_hashes, other.sensor_key_hashes)
    operator = keys("operator", newer.operator_key_hashes, other.operator_key_hashes)
    working = {*sensor, *operator}
    namings = newer.namings or {}
    renamed = {id_: n for id_, n in (other.namings or {}).items() if n > namings.get(id_, 0)}
    labels = {id_: name for id_, name in newer.all_labels.items() if id_ not in renamed}
    labels |= {id_: name for id_, name in other.all_labels.items() if id_ in renamed}
    is_recalled = other.version == 0 and not other.stolen <= newer.retired  # See `revocations`.
    names_more = is_recalled or other.retired > newer.retired
    return replace(
        newer,
        names=newer.names + added,
        founders=newer.founders or (other.founders if added else UNSET),
        added_hosts=(newer.added_hosts or {}) | hosts or UNSET,
        nonces=(newer.nonces or {}) | nonces or UNSET,
        shore=newer.stations | {s for s in other.stations if s >= len(newer.names)} or UNSET,
        labels=labels or UNSET,
        namings=namings | renamed or UNSET,
        retired=retired,
        stolen=newer.stolen | other.stolen,
        ca=(names_more and other.ca) or newer.ca,
        retired_hosts=(other.retired_hosts or {}) | (newer.retired_hosts or {}) or UNSET,
        handing_over=retired - shut_out,
        discards=dict(sorted(discards)) or UNSET,
        confirmations=dict(sorted(confirmations)) or UNSET,
        discarded_at=(other.discarded_at or {}) | (newer.discarded_at or {}) or UNSET,
        sensor_key_hashes=sensor,
        operator_key_hashes=operator,
        makings={key: its for key, its in makings.items() if key in working} or UNSET,
        revoked_before_ms=revoked_before_ms or UNSET,
        new_keys=(newer.new_keys | other.new_keys) & working,
        dropped_keys=dropped,
        checksum=other.checksum if newer.checksum is UNSET else newer.checksum,
        format=max(newer.format, other.format),
    )


def parts(signed: bytes) -> list[bytes]:
    """Each signed by itself."""
    return _decode(signed.removeprefix(_SEVERAL)) if signed.startswith(_SEVERAL) else [signed]


def revoking(signed: bytes) -> list[bytes]:
    return [_REVOKING + part.removeprefix(_REVOKING) for part in parts(signed)]


def open_part(part: bytes, open_one: Callable[[bytes], Roster]) -> Roster:
    roster = open_one(part.removeprefix(_REVOKING))
    return roster.revocations() if part.startswith(_REVOKING) else roster


def opened(signed: Iterable[bytes], open_one: Callable[[bytes], Roster]) -> Joined:
    """It leaves out those that add nothing to the newest. Raises ValueError for a false one."""
    rosters = {part: open_part(part, open_one) for each in signed for part in parts(each)}
    first, *rest = sorted(rosters, key=lambda p: (rosters[p].version, zlib.crc32(p)), reverse=True)
    newest = rosters[first]
    rest = [part for part in rest if join(newest, rosters[part]) != join(newest, newest)]
    rest = [part for part in rest if not newest.shuts_out(rosters[part].named_at)]
    rest = [p for p in rest if not any(_follows(rosters[q], rosters[p]) for q in rest)][: _MOST - 1]
    roster = reduce(join, map(rosters.__getitem__, rest), newest)
    namings = min(_namings(roster) - _namings(newest), MOST_NAMINGS)
    return Joined(
        roster,
        _SEVERAL + msgpack.encode([first, *rest]) if rest else first,
        (
            newest.version << 32 | zlib.crc32(first),
            namings << _CHECKSUM_BITS | sum(map(zlib.crc32, rest)),
        ),
    )


def unsigned_namings(joined: Joined) -> int:
    """Those that the authority has yet to take in."""
    return joined.rank[1] >> _CHECKSUM_BITS


def _namings(roster: Roster) -> int:
    return sum((roster.namings or {}).values())


def _follows(later: Roster, names: Roster) -> bool:
    """Whether `names` has only names, and `later` has seen all of those and more."""
    seen = later.namings or {}
    has_all = all(seen.get(id_, 0) >= n for id_, n in (names.namings or {}).items())
    return names.named_at is not None and has_all and _namings(later) > _namings(names)
