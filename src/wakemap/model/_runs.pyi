from wakemap.area import Floats
from wakemap.model.learn.moments import Ints

class Runs:
    def add(
        self, owners: Ints, rows: Floats, keys: Ints, sums: Floats, sealed: int, used: int
    ) -> int:
        """Sums rows (seconds, x, y, vx, vy), in order of time, by owner and leaf.

        `owners` has each row's owner and vessel. A key is the owner above the leaf's Z-order key.
        Entries before `sealed` are left alone, and new ones follow `used`. Returns the new `used`.
        """
