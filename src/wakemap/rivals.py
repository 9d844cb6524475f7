"""Rosters that two copies of the fleet's folder made apart, so that neither has all of the other.

No craft can sign one in their place. So it holds them side by side, and follows their `join`,
until the next command takes them in. No retirement, discard or dropped key is ever undone.

The `labels` are one more part. Any member may change them, so no signature would tell anything.
What comes from or goes to a craft that may be shut out is `without_labels` instead.

Up to format 8, the labels are in the signed parts, and the craft that was asked signs one of its
own. A fleet that still writes that format must join and rank them exactly as release 0.9.0 does.
"""

import zlib
from collections.abc import Callable, Collection, Iterable
from functools import reduce
from itertools import starmap
from typing import Annotated, NamedTuple

from msgspec import UNSET, Meta, msgpack
from msgspec.structs import replace

from wakemap import labels
from wakemap.labels import Label, Labels
from wakemap.roster import Making, Roster

_SEVERAL = b"wakemap rosters\0"
_REVOKING = b"wakemap revocations\0"
"""Before a signed roster of which only the revocations count."""
_LABELS = b"wakemap labels\0"
_MOST = 16  # Each is a copy of the folder that is in use.
_CHECKSUM_BITS = 36  # Of the sum of so many.
MOST_NAMINGS = (1 << 12) - 1
"""Since the newest roster of format 8. A rank has room for no more."""
LAST_RANK = (1 << 48) - 1
_decode = msgpack.Decoder(Annotated[list[bytes], Meta(min_length=1, max_length=_MOST + 1)]).decode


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
    is_recalled = other.version == 0 and not other.stolen <= newer.retired  # See `revocations`.
    names_more = is_recalled or other.retired > newer.retired
    return replace(
        _with_labels_of(newer, other),
        names=newer.names + added,
        founders=newer.founders or (other.founders if added else UNSET),
        added_hosts=(newer.added_hosts or {}) | hosts or UNSET,
        nonces=(newer.nonces or {}) | nonces or UNSET,
        shore=newer.stations | {s for s in other.stations if s >= len(newer.names)} or UNSET,
        operators=(newer.operators or frozenset()).union(other.operators or ()) or UNSET,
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


def _with_labels_of(newer: Roster, other: Roster) -> Roster:
    if max(newer.format, other.format) >= labels.FORMAT:
        both = labels.join(newer.values or converted(newer), other.values or _counted(other))
        return replace(newer.without_labels(), values=both or UNSET)
    namings = newer.namings or {}
    renamed = {id_: n for id_, n in (other.namings or {}).items() if n > namings.get(id_, 0)}
    texts = {id_: name for id_, name in newer.all_labels.items() if id_ not in renamed}
    texts |= {id_: name for id_, name in other.all_labels.items() if id_ in renamed}
    return replace(newer, labels=texts or UNSET, namings=namings | renamed or UNSET)


def converted(old: Roster, prevails: bool = False) -> Labels:
    """The labels of format 8. One that `prevails` outweighs any rival that it had then beaten."""
    texts, namings = old.labels or {}, old.namings or {}
    keys = sorted({*texts, *namings})
    return {k: Label(2 * max(namings.get(k, 0), 0) + 1 + prevails, texts.get(k)) for k in keys}


def _counted(old: Roster) -> Labels:
    """Releases before 0.9.0 left no trace of a removal, so only their newest roster counts."""
    return {key: its for key, its in converted(old).items() if key in (old.namings or {})}


def _split(signed: bytes) -> list[bytes]:
    return _decode(signed.removeprefix(_SEVERAL)) if signed.startswith(_SEVERAL) else [signed]


def packed(signed_parts: list[bytes], values: Labels) -> bytes:
    every = signed_parts + [_LABELS + zlib.compress(msgpack.encode(values))] * bool(values)
    return every[0] if len(every) == 1 else _SEVERAL + msgpack.encode(every)


def parts(signed: bytes) -> list[bytes]:
    """Each signed by itself."""
    return [part for part in _split(signed) if not part.startswith(_LABELS)]


def without_labels(signed: bytes) -> bytes:
    return packed(parts(signed), {})


def labels_in(signed: Iterable[bytes]) -> Labels:
    found = (part for each in signed for part in _split(each) if part.startswith(_LABELS))
    try:
        each = [zlib.decompress(part.removeprefix(_LABELS)) for part in found]
    except zlib.error:
        raise ValueError("the names are malformed") from None
    return labels.join(*(msgpack.decode(its, type=Labels) for its in each))


def difference(old: bytes, new: bytes) -> bytes:
    """What a holder of the one lacks of the other."""
    had, known = labels_in([old]), parts(old)
    changed = {key: its for key, its in labels_in([new]).items() if its != had.get(key)}
    return packed([part for part in parts(new) if part not in known], changed)


def revoking(signed: bytes) -> list[bytes]:
    return [_REVOKING + part.removeprefix(_REVOKING) for part in parts(signed)]


def open_part(part: bytes, open_one: Callable[[bytes], Roster]) -> Roster:
    roster = open_one(part.removeprefix(_REVOKING))
    return roster.revocations() if part.startswith(_REVOKING) else roster


def opened(signed: Collection[bytes], open_one: Callable[[bytes], Roster]) -> Joined:
    """It leaves out those that add nothing to the newest. Raises ValueError for a false one."""
    rosters = {part: open_part(part, open_one) for each in signed for part in parts(each)}
    first, *rest = sorted(rosters, key=lambda p: (rosters[p].version, zlib.crc32(p)), reverse=True)
    newest = rosters[first]
    rest = [part for part in rest if not newest.shuts_out(rosters[part].named_at)]
    values, epoch = Labels(), newest.version << 32 | zlib.crc32(first)
    if has_values := any(its.format >= labels.FORMAT for its in rosters.values()):
        late = (_counted(rosters[part]) for part in rest)
        values = labels.join(converted(newest), *late, labels_in(signed))
        rosters = {part: its.without_labels() for part, its in rosters.items()}
    newest = rosters[first]
    rest = [part for part in rest if join(newest, rosters[part]) != join(newest, newest)]
    rest = [p for p in rest if not any(_follows(rosters[q], rosters[p]) for q in rest)][: _MOST - 1]
    roster = reduce(join, map(rosters.__getitem__, rest), newest)
    if has_values:
        n = sum(labels.CHANGE + zlib.crc32(part) % labels.CHANGE for part in rest)
        n += sum(starmap(labels.weight, values.items()))
        n += max(newest.version - 1, 0) * labels.CHANGE  # Radios take a greater n for a later step.
    else:
        n = min(_namings(roster) - _namings(newest), MOST_NAMINGS) << _CHECKSUM_BITS
        n |= sum(map(zlib.crc32, rest))
    roster = replace(roster, values=values or UNSET)
    return Joined(roster, packed([first, *rest], values), (epoch, min(n, LAST_RANK)))


def unsigned_namings(n: int) -> int:
    """Those of format 8 that the authority has yet to take in, by the rank's second part."""
    return n >> _CHECKSUM_BITS


def _namings(roster: Roster) -> int:
    return sum((roster.namings or {}).values())


def _follows(later: Roster, names: Roster) -> bool:
    """Whether `names` has only names, and `later` has seen all of those and more."""
    seen = later.namings or {}
    has_all = all(seen.get(id_, 0) >= n for id_, n in (names.namings or {}).items())
    return names.named_at is not None and has_all and _namings(later) > _namings(names)
