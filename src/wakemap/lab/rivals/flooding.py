"""A real craft that floods: `python -m wakemap.lab.rivals.flooding node ...`.

It passes on every new step once, whoever else has, and at any load. Frames, bundling, saves and
repairs are wakemap's own, so the difference is what suppression gains.
"""

import runpy
from math import inf
from unittest.mock import patch

from wakemap.replication.spread import airtime, broadcast
from wakemap.replication.spread.neighbours import Neighbours
from wakemap.replication.spread.relay import Relay
from wakemap.replication.state.replica import Entry


class Flooding(Relay):
    def on_change(self, entry: Entry, epoch: int, mark: int) -> None:
        self.served = 0
        super().on_change(entry, epoch, mark)


if __name__ == "__main__":
    with (
        patch.object(broadcast, "Relay", Flooding),
        patch.object(Neighbours, "worth", lambda *_: inf),
        patch.object(airtime, "LIMIT_BYTES_S", 1e7),
    ):
        runpy.run_module("wakemap", run_name="__main__")
