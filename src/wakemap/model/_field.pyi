from collections.abc import Iterable, Sequence

from wakemap.area import Floats
from wakemap.model.learn.moments import Ints
from wakemap.model.publish.body import Cells

CAN_RUN_AVX2: bool

def observations(cells: Cells, lengths: Sequence[int]) -> list[bytes]: ...

class Solution:
    def columns(
        self, first: int, last: int
    ) -> tuple[Ints, Ints, Floats, Floats, Floats, Floats]: ...

class Field:
    def __init__(
        self, bodies: Iterable[bytes], starts: Ints, ids: Ints, labels: Ints, ages_s: Floats
    ) -> None: ...
    def support(self, pattern: int) -> Floats: ...
    def solve(self, x: Floats, y: Floats) -> Solution: ...
