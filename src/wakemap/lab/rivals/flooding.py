"""A real craft that floods: `python -m wakemap.lab.rivals.flooding node ...`.

It passes on every new step once, whoever else has, and at any load. Frames, bundling, saves and
repairs are wakemap's own, so the difference is what suppression gains.
"""

import runpy
from math import inf
from unittest.mock import patch

from wakemap.replication.spread.airtime import Airtime
from wakemap.replication.spread.neighbours import Neighbours
from wakemap.replication.spread.relay import Relay
from wakemap.replication.state.entry import Entry

_owe = Relay.on_change


def _owe_everyone(relay: Relay, entry: Entry, start: int, _: int) -> None:
    _owe(relay, entry, start, -1)


if __name__ == "__main__":
    with (
        patch.object(Relay, "on_change", _owe_everyone),
        patch.object(Relay, "on_copy", lambda *_: None),
        patch.object(Neighbours, "worth", lambda *_: inf),
        patch.object(Airtime, "has_room", lambda *_: True),
    ):
        runpy.run_module("wakemap", run_name="__main__")
