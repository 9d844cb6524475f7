"""Unpacks a block's usual AIS reports all at once, to just the numbers that pyais would give."""

import re
from collections.abc import Sequence
from itertools import compress

import numpy as np
from numpy.typing import NDArray

from wakemap.readers.reports import Ids

Position = tuple[int, float, float, float, float, int]
"""The MMSI, longitude, latitude, knots, course, and second of the fix."""
_USUAL = re.compile(r"!([A-Z]{2}VDM,1,1,\d?,[AB12]?,([123B][0-W`-w]{27}),0)\*([0-9A-F]{2})", re.A)
"""A whole message of type 1, 2, 3 or 18."""
_CLASS_B = 18


def among(lines: Sequence[str]) -> dict[tuple[str, str], Position]:
    """By the body and the checksum of each such sentence in which those agree."""
    if not (found := _USUAL.findall("\n".join(lines))):
        return {}
    bodies, payloads, checks = zip(*found, strict=True)
    sums = np.bitwise_xor.reduce(_bytes(bodies), axis=1)
    is_sound = sums == np.frombuffer(bytes.fromhex("".join(checks)), np.uint8)
    six = (armoured := _bytes(payloads)) - 48 - 8 * (armoured > ord("W"))
    bits = np.unpackbits((six[..., None] << 2).astype(np.uint8), axis=2, count=6).reshape(
        len(six), -1
    )
    is_b = six[:, 0] == _CLASS_B
    bits[is_b, 50:] = bits[is_b, 46:-4]  # From the speed on, its fields come four bits earlier.

    def field(first: int, width: int, is_signed: bool = False) -> Ids:
        weights = 1 << np.arange(width)[::-1]
        weights[0] *= -1 if is_signed else 1
        return np.asarray(bits[:, first : first + width] @ weights)

    lon, lat = (np.rint(field(*its, True) * 5 / 3) / 1e6 for its in ((61, 28), (89, 27)))
    columns = field(8, 30), lon, lat, field(50, 10) / 10, field(116, 12) / 10, field(137, 6)
    positions = zip(*(column.tolist() for column in columns), strict=True)
    pairs = zip(zip(bodies, checks, strict=True), positions, strict=True)
    return dict(compress(pairs, is_sound.tolist()))


def _bytes(texts: Sequence[str]) -> NDArray[np.uint8]:
    """A row for each, padded with zeros."""
    return np.array(texts, "S").view(np.uint8).reshape(len(texts), -1)
