"""A ledger reads back what was put, whether it wrote wholes or only the saves between them."""

from dataclasses import replace
from random import Random

from replication import heads
from replication.script import Script

from wakemap.lab.dst import toy
from wakemap.replication import Effects
from wakemap.replication.saving.ledger import Held, Ledger
from wakemap.replication.wire import Advance


def test_every_boot_finds_the_last_head_and_piece_and_the_records_stay_few():
    s, random, batches, wholes = Script(4), Random(1), 1, set()
    feeds = {s.feed: 1, s.open(): 0}
    for _ in range(200):
        feed = random.choice([*feeds])
        for _ in range(random.randint(1, 3)):
            feeds[feed], batches = feeds[feed] + 1, batches + 1
            s.send(feed, feeds[feed])
        s.wait(8 if random.random() < 0.05 else 0.1)  # It then settles.
        for host in s.hosts:
            found = Ledger(host.disk.records, Effects(0.0, random), toy.CODEC)
            (held,) = found.held.values()
            assert toy.size(held.head.body) == batches
            assert held.head.fine == held.piece == b"".join(map(toy.word, folded(held.head)))
            assert found.published[feed.stream].n >= batches - (0 if host is s.origin else 3)
            assert sum(key.startswith("held/") for key in host.disk.records) <= 33
        wholes.add(s.origin.disk.records[f"held/{feed.stream}"])
    assert len(wholes) < 15


def folded(head):
    return [int.from_bytes(head.body[at + 4 : at + 8]) for at in range(0, len(head.body), 8)]


def test_an_empty_difference_may_change_a_piece():
    """The model's codec spends no byte on the change that it expects."""
    codec = replace(toy.CODEC, patch=lambda b, d, *_: toy.CODEC.patch(b, d) if d else b * 2)
    head = heads.first(7).settle()
    advance = Advance((heads.step(head, 1),), b"", b"", settled=True)
    assert Held(head, head.body).after(codec, advance).piece == head.body * 2
