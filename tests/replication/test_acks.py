"""On a radio, a save counts only acknowledgements that bear their keeper's mark."""

from contextlib import suppress

import pytest
from msgspec import Raw
from replication.test_broadcast import chain

from wakemap.lab.dst import toy
from wakemap.replication import wire
from wakemap.replication.spread import frames
from wakemap.replication.spread.records import check

HEAD = frames.Head(0, True, True, False, 0, 0.25)


def with_secrets(fleet):
    """Each pair of craft has its own, as their radios would give them."""
    crafts = {wire.ON_AIR + host.address: host.craft.me for host in fleet.hosts}
    for me, host in enumerate(fleet.hosts):
        host.craft.peers.attest = lambda address, its, me=me: mark(me, crafts[address], its)
    return fleet


def mark(one, other, checksum):
    return check((sorted((one, other)), checksum))


def a_save_without_keepers():
    fleet = with_secrets(chain(4))
    origin, *others = fleet.hosts
    fleet.save(origin)
    for host in others:
        host.crash()
    fleet.sensors[0].submit()
    fleet.clock.run(0.5)
    (tail,) = origin.craft._saves.tails.values()
    return fleet, origin.craft, tail.held.head


FORMS = {
    "short": lambda name, its: frames.Acks(its),
    "named": lambda name, its: frames.NamedAck(*name, its),
    "kept": lambda name, _: frames.Letter([0], Raw(wire.encode(wire.Kept(*name)))),
    "published": lambda name, _: frames.Letter([0], Raw(wire.encode(wire.Published(*name)))),
}


@pytest.mark.parametrize(
    ("form", "is_genuine"), [*((form, False) for form in FORMS), ("short", True), ("named", True)]
)
def test_a_member_cannot_acknowledge_for_the_keepers(form, is_genuine):
    fleet, craft, head = a_save_without_keepers()
    name = head.name
    for keeper in 1, 2:
        its = mark(keeper if is_genuine else 3, 0, check((keeper, 0, name)))
        frame = frames.encode(HEAD, [frames.encode_part(FORMS[form](name, its))])
        with suppress(ValueError):
            craft.receive_frame(keeper, fleet.hosts[keeper].address, frame)
    assert craft.replica.knows(head) == is_genuine


def test_a_member_that_gossips_a_save_back_to_its_origin_is_believed():
    """Summaries are not signed. docs/security.md says that members are trusted not to lie."""
    fleet, craft, head = a_save_without_keepers()
    part = frames.encode_part(frames.Entire(toy.CODEC.whole(head)))
    craft.receive_frame(3, fleet.hosts[3].address, frames.encode(HEAD, [part]))
    assert craft.replica.knows(head)
