"""Disks of release 0.8.0, on which a head could lack its pages, open whole."""

import lzma
from dataclasses import replace
from pathlib import Path

import pytest
from msgspec import msgpack
from replication.script import LINKS

from wakemap.lab.dst import toy
from wakemap.lab.dst.answers import answer
from wakemap.lab.dst.checker import Call
from wakemap.lab.dst.clients import put
from wakemap.lab.dst.fleet import Fleet
from wakemap.lab.dst.hosts import Disk
from wakemap.replication import FeedId, Whole

FLEETS = msgpack.decode(lzma.decompress((Path(__file__).parent / "format7/fleets.xz").read_bytes()))


def upgraded(name, in_range=None):
    """The fleet, and the calls that the earlier release had saved."""
    fleet = Fleet(6, in_range=in_range, codec=replace(toy.CODEC, window=27))
    calls = [Call(batch, FeedId(*feed), number) for batch, *feed, number in FLEETS[name]["calls"]]
    fleet.seeds, fleet.checker.bad_disks = 6, 1
    for call in calls:
        fleet.checker.on_call(replace(call))
        next(fleet.batches)
    for host, (records, checkpoint, shelf) in zip(fleet.hosts, FLEETS[name]["disks"], strict=True):
        host.crash()
        host.disk = Disk(dict(records), [Whole(*its) for its in checkpoint], shelf=shelf)
        fleet.checker.on_durable(host, [*records.values(), *(its[3] for its in checkpoint)])
        fleet.boot(host)
    return fleet, calls


def counts(fleet):
    return {answer(host.craft).batches for host in fleet.hosts}


@LINKS
@pytest.mark.parametrize("name", ["shelved", "without_shelves", "standing"])
def test_every_disk_fetches_the_pages_and_no_repeat_counts_again(name, in_range):
    fleet, calls = upgraded(name, in_range)
    fleet.save(*fleet.hosts, within_s=10)
    fleet.settle()
    fleet.clock.run(20)
    pages = [host.disk.cold("p").keys() for host in fleet.hosts]
    assert all(pages[0] <= its for its in pages) and len(pages[0]) > 3
    repeats = [put(fleet.hosts[0], fleet.checker, call, lambda _: None) for call in calls]
    assert {call.outcome.state for call in repeats} == {"saved"}
    assert counts(fleet) == {len(calls) + 6}


def test_a_craft_whose_reads_stood_does_not_go_back_while_the_pages_are_out_of_reach():
    fleet, _ = upgraded("standing")
    fleet.partition(fleet.hosts[-2:])
    fleet.clock.run(30)
    laid_up = fleet.hosts[-2].craft
    assert laid_up.face.waiting_for() == ["the earlier boots of craft-000"]
    fleet.mend()
    fleet.settle()
    assert counts(fleet) == {11}


@LINKS
def test_a_head_whose_pages_were_lost_everywhere_is_still_counted(in_range):
    fleet, calls = upgraded("lost_everywhere", in_range)
    fleet.save(*fleet.hosts, within_s=10)
    fleet.settle(finely=True)
    assert counts(fleet) == {len(calls) + 6}
    assert not any(host.craft.face.left_out for host in fleet.hosts)
