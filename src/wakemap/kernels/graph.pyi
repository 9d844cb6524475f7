import numpy as np
from numpy.typing import NDArray

_Floats = NDArray[np.float64]
_Ints = NDArray[np.int64]

def neighbours(
    table: _Floats, stops: _Ints, alike: float, unlike: float, sparsity: _Ints, pairs: _Ints
) -> tuple[int, _Ints]: ...
def by_source(
    count: int, source: _Ints, target: _Ints, scores: _Floats, weights: _Floats
) -> tuple[_Ints, _Ints, _Floats]: ...
def contract(
    starts: _Ints, other: _Ints, values: _Floats, groups: _Ints, order: _Ints
) -> tuple[_Ints, _Ints, _Floats]: ...
def reseat(
    starts: _Ints,
    other: _Ints,
    values: _Floats,
    groups: _Ints,
    order: _Ints,
    doubt: _Floats,
    floor: float,
) -> int: ...
