"""A *draft*: the open tallies as keepers hold them, and the changes that saves carry.

It has two sheets: today's sums, and those from which its boot went on. If another history of the
craft turns out to have those too, their difference is what this boot alone has added.
"""

import logging
import zlib
from enum import IntEnum
from functools import lru_cache

import numpy as np
from msgspec import Struct, msgpack, structs

from wakemap.history import sheets
from wakemap.history.sheets import WIDTH, Codes, Sheet
from wakemap.kernels import rice
from wakemap.replication import Drafts

_MOST_SINGLY = 200
"""More changed bytes than these are deflated together with the unchanged."""
_MOST_BYTES = 64 << 20
_RAW = -zlib.MAX_WBITS

log = logging.getLogger(__name__)


class Draft(Struct, frozen=True, array_like=True):
    now: Sheet = Sheet()
    start: Sheet = Sheet()


_decode = msgpack.Decoder(Draft).decode
_dense = msgpack.Decoder(tuple[bytes, bool, bytes, bytes]).decode


def read(draft: bytes) -> Draft:
    return _decode(draft) if draft else Draft()


class _Start(IntEnum):
    """Twice this begins a change, and one more if the rest is deflated."""

    SAME = 0
    LAST_SUMS = 1
    NONE = 2
    GIVEN = 3


def _spread(old: Sheet, squares: np.ndarray) -> Codes:
    """Its codes, among more squares."""
    if len(squares) == len(old.squares):
        return old.columns
    codes = np.zeros((WIDTH, len(squares)), np.uint8)
    codes[:, np.searchsorted(squares, old.squares)] = old.columns
    return codes


def _change(old: Sheet, new: Sheet) -> tuple[bool, bytes]:
    """Whether it is deflated, and the change."""
    added, is_anew = new.squares[:0], False
    if old.keys != new.keys:
        added = np.setdiff1d(new.squares, old.squares, assume_unique=True)
        if is_anew := len(added) + len(old.squares) != len(new.squares):
            old, added = Sheet(old.header), new.squares
    gaps, rises = np.diff(added, prepend=added[:0].sum()), new.columns - _spread(old, new.squares)
    if len(old.header) == len(new.header) and not is_anew and len(added) < _MOST_SINGLY:
        header = np.frombuffer(new.header, np.uint8) - np.frombuffer(old.header, np.uint8)
        if len(at := np.flatnonzero(flat := rises.ravel())) < _MOST_SINGLY:
            places = np.flatnonzero(header)
            return False, rice.pack(
                np.diff(places, prepend=0).tolist(),
                (header[places] - 1).tolist(),
                np.diff(at, prepend=0).tolist(),
                (flat[at] - 1).tolist(),
                gaps.tolist(),
                tight=True,
            )
    packer = zlib.compressobj(wbits=_RAW, zdict=old.header)
    keys = gaps.astype("<u4").view(np.uint8).reshape(-1, 4).T.tobytes()  # Like bytes meet.
    plain = msgpack.encode((new.header, is_anew, keys, rises.tobytes()))
    return True, packer.compress(plain) + packer.flush()


def _raised(flat: Codes, gaps: list[int], rises: list[int]) -> Codes:
    flat = flat.copy()
    flat[np.cumsum(gaps, dtype=np.int64)] += np.array(rises, np.uint8) + 1
    return flat


def _changed(old: Sheet, is_deflated: bool, change: bytes) -> Sheet:
    if is_deflated:
        plain = zlib.decompressobj(_RAW, zdict=old.header).decompress(change, _MOST_BYTES)
        header, is_anew, keys, rises = _dense(plain)
        gaps = np.frombuffer(keys, np.uint8).reshape(4, -1).T.copy().view("<u4").ravel()
        old = Sheet() if is_anew else old
    else:
        *lists, added = rice.unpack(change, 5, tight=True)
        header = _raised(np.frombuffer(old.header, np.uint8), *lists[:2]).tobytes()
        gaps = np.array(added, "<u4")
    squares = np.union1d(old.squares, gaps.cumsum(dtype="<u4")) if len(gaps) else old.squares
    flat = _spread(old, squares).ravel()
    flat = flat + np.frombuffer(rises, np.uint8) if is_deflated else _raised(flat, *lists[2:])
    return Sheet(header, squares.tobytes(), flat.tobytes())


def diff(old: bytes, new: bytes) -> bytes:
    was, draft = read(old), read(new)
    if old and draft.start in (was.start, was.now):
        start = _Start.SAME if draft.start == was.start else _Start.LAST_SUMS
        is_deflated, change = _change(was.now, draft.now)
        return bytes([2 * start + is_deflated]) + change
    return _whole(new)


@lru_cache(2)
def _whole(new: bytes) -> bytes:
    is_deflated, change = _change((draft := read(new)).start, draft.now)
    if not draft.start.header:
        return bytes([2 * _Start.NONE + is_deflated]) + change
    both = msgpack.encode((_change(Sheet(), draft.start)[1], change))
    return bytes([2 * _Start.GIVEN + is_deflated]) + both


def patch(old: bytes, change: bytes) -> bytes | None:
    (kind, is_deflated), change = divmod(change[0], 2), change[1:]
    if _Start(kind) < _Start.NONE and not old:
        return None
    try:
        was = read(old) if kind < _Start.NONE else Draft()
        if kind == _Start.GIVEN:
            first, change = msgpack.decode(change, type=tuple[bytes, bytes])
            was = Draft(_changed(Sheet(), True, first))
        now = _changed(was.now, bool(is_deflated), change)
    except (zlib.error, IndexError, OverflowError) as error:
        raise ValueError("a malformed change of a draft") from error
    now.labels()
    return msgpack.encode(Draft(now, was.start if kind == _Start.SAME else was.now))


def tallies(draft: bytes) -> list[bytes]:
    return [*map(msgpack.encode, sheets.tallies(read(draft).now))]


def parts(draft: bytes) -> list[bytes]:
    its = read(draft)
    try:
        found = sheets.tallies(its.now) + sheets.tallies(its.start)
        found += sheets.since(its.start, its.now)
        return [msgpack.encode(structs.replace(tally, is_part=True)) for tally in found]
    except Exception:  # Or its keepers would all fail at every boot.
        log.exception("cannot read a draft of a day; stations will report it as missing")
        return []


CODEC = Drafts(diff, patch, parts)
