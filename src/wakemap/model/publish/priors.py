"""What the codec expects at the start of a difference. Part of the format.

`benchmarks/steps.py --fit` writes the table: a byte for each decision, the log odds that it is
false.
"""

import base64
import zlib

import numpy as np
from numpy.typing import NDArray

from wakemap.kernels import codec

TABLE = b'c%1FQF#!Mo0K%Y3>z~dNo<IQr000000000l0|X_jTL'


def chances() -> NDArray[np.uint16]:
    """In 32,768ths, by exact arithmetic. A step of the byte is a quarter of an octave."""
    steps = np.frombuffer(zlib.decompress(base64.b85decode(TABLE)), np.uint8).astype(np.int64)
    odds = 4 + (steps & 3) << (steps >> 2)
    return (32_768 * odds // (odds + (4 << 12))).astype(np.uint16).reshape(codec.PRIORS_SHAPE)
