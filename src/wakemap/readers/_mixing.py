"""Scrambles 64-bit words, one to one. Ledgers and craft hold the results, so it may not change."""

import numpy as np
from numpy.typing import NDArray

Keys = NDArray[np.uint64]
_MULTIPLIERS = 0x9E3779B97F4A7C15, 0xD6E8FEB86659FD93
_INVERSES = tuple(pow(multiplier, -1, 1 << 64) for multiplier in reversed(_MULTIPLIERS))


def mix(words: Keys, multipliers: tuple[int, ...] = _MULTIPLIERS) -> Keys:
    for multiplier in multipliers:
        words = words ^ words >> np.uint64(32)
        words *= np.uint64(multiplier)
    return words ^ words >> np.uint64(32)


def unmix(words: Keys) -> Keys:
    return mix(words, _INVERSES)
