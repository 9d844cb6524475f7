"""Records `storms.xz`: the disks and calls of simulated fleets, stopped in the middle of a storm.

Run it with release 0.6.0 installed: `python record.py OUT SEED...`. An odd seed first lets the
fleet absorb and finish its streams.
"""

import lzma
import sys
from contextlib import suppress
from pathlib import Path

from msgspec import msgpack, structs

from wakemap.lab.dst import toy
from wakemap.lab.dst.storm import Storm


class Stopped(Exception):
    pass


class Interrupted(Storm):
    def __init__(self, seed):
        super().__init__(seed)
        self._ages = seed % 2

    def _heal(self):
        if self._ages:
            super()._heal()
            self._finish_streams()
            self._rage(12)
        raise Stopped


def record(seed):
    storm = Interrupted(seed)
    with suppress(Stopped):
        storm.run()
    fleet = storm.fleet
    disks = {host.me: host.disk for host in reversed(fleet.hosts)}
    return {
        "roster": toy.sign_roster(fleet.roster),
        "disks": {
            craft: (
                disk.records,
                [structs.astuple(its)[:5] for its in disk.checkpoint],
                disk.copied,
            )
            for craft, disk in disks.items()
        },
        "calls": [
            (
                call.batch,
                feed.stream,
                feed.epoch,
                feed.serial,
                number,
                call.outcome and call.outcome.state,
            )
            for call in fleet.checker.calls
            for feed, number in [call.place]
        ],
    }


if __name__ == "__main__":
    storms = {seed: record(seed) for seed in map(int, sys.argv[2:])}
    Path(sys.argv[1]).write_bytes(lzma.compress(msgpack.encode(storms)))
