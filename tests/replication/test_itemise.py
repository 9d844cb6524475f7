"""Every byte that a craft broadcasts is counted once, under what it is for."""

from random import Random

from msgspec import Raw

from wakemap.lab.dst.fleet import Fleet
from wakemap.replication import home, wire
from wakemap.replication.spread import frames, records, versions
from wakemap.replication.spread.itemise import itemise
from wakemap.replication.spread.pieces import Outbox
from wakemap.replication.spread.records import Record
from wakemap.replication.state.registers import Whole


def test_a_crafts_rows_add_up_to_what_it_has_broadcast():
    fleet, sent = Fleet(5, 1, in_range=lambda a, b: abs(a - b) <= 2), []
    broadcast, host = fleet.network.broadcast, fleet.hosts[2]

    def listen(craft, source, frame):
        sent.extend([len(frame) + host.settings.frame_overhead_bytes] * (craft == host.me))
        broadcast(craft, source, frame)

    fleet.network.broadcast = listen
    fleet.restart(host)
    fleet.settle()
    for other in 2 * fleet.hosts:
        fleet.save(other)
    fleet.settle()
    rows = host.craft.face.air_bytes
    assert rows.total() == sum(sent)
    assert {"headers", "neighbours", "cards", "acks", "saves: names"} <= rows.keys()


def test_steps_are_told_from_their_names():
    steps = [b"\0a", b"\0" + bytes(20), b"\4" + bytes(30)]
    (draft := frames.Draft()).add(records.brief([Record(home(3), 1, 10, steps)]))
    size = len(frames.encode(frames.Head(0, True, True, False, 0, 1), draft.parts))
    rows = itemise(draft.parts, size, Outbox().whole)
    assert rows == {"counts": 1, "detail": 20, "settlings": 30, "names": size - 54, "headers": 3}


def test_cards_and_heads_that_are_deflated_together_share_their_bytes():
    short = [
        Whole(3, 1, 0, Random(1).randbytes(50)),
        Whole(home(3), 1, 1, Random(2).randbytes(150)),
    ]
    part = frames.encode_part(versions.wholes(short, Random(3)))
    rows = itemise([part], len(part), Outbox().whole)
    assert rows["wholes"] == 3 * len(part) // 4 == len(part) - rows["cards"]


def test_the_pieces_of_a_letter_count_as_what_it_holds():
    data = Random(1).randbytes
    advance = wire.Advance((b"\0",), data(3000), data(1000), afresh=True)
    letter = frames.Letter([], Raw(wire.encode(wire.Append(home(1), 1, 1, [advance]))))
    (outbox := Outbox()).add(letter, 0, [2])
    parts = []
    while outbox.has_more:
        outbox.fill(draft := frames.Draft(), 0, with_letters=True)
        parts += draft.parts
    rows = itemise(parts, sum(map(len, parts)), outbox.whole)
    assert 0 <= 3000 - rows["keepers: head"] <= len(parts)
    assert 0 <= 1000 - rows["keepers: piece"] <= len(parts)
