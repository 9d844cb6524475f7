"""Records `fleets.xz`: the disks of simulated fleets that have heads without their pages.

Run it with the `src` and `tests` of release 0.8.0 on the path: `python record.py OUT`.
"""

import lzma
import sys
from pathlib import Path

import pytest
from msgspec import msgpack, structs
from replication.test_links import forget
from replication.test_pages import beside_a_newcomer, with_few_copies


def shelved(s):
    s.fly(10, 1)
    s.wait(40)


def without_shelves(s):
    """As release 0.7.0 left them: only a save's disks and one more have an old page."""
    shelved(s)
    s.stop(*s.hosts)
    for host in s.hosts:
        host.disk.shelf = {}


def standing(s):
    """The reads of one craft stand at an old head, and it has set the new one aside."""
    beside_a_newcomer(s, may_fetch=False)
    assert s.laid_up.craft.replica.standing


def lost_everywhere(s):
    shelved(s)
    s.copies()
    forget(s, "p", s.hosts)
    s.wait(30)


def record(scenario):
    with pytest.MonkeyPatch.context() as monkeypatch:
        scenario(s := with_few_copies(monkeypatch, 6))
        for host in s.hosts:
            host.write_checkpoint()
    disks = [host.disk for host in s.hosts]
    return {
        "disks": [(d.records, [*map(structs.astuple, d.checkpoint)], d.shelf) for d in disks],
        "calls": sorted({(call.batch, *call.feed, call.number) for call in s.checker.calls}),
    }


if __name__ == "__main__":
    fleets = {
        its.__name__: record(its) for its in (shelved, without_shelves, standing, lost_everywhere)
    }
    Path(sys.argv[1]).write_bytes(lzma.compress(msgpack.encode(fleets)))
