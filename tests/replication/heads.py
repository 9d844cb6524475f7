"""Heads that no sensor has made, for the tests of how they are coded and spread."""

from msgspec.structs import replace

from wakemap.lab.dst import toy
from wakemap.lab.dst.toy import CODEC
from wakemap.replication import joined, owner, round_of
from wakemap.replication.state.links import Call
from wakemap.replication.state.registers import Summary


def step(head, batch, serial=1, boots=False):
    """To the head with that batch too: the next of a feed, or the first of a new boot."""
    body = head.body + toy.word(batch)
    if boots:
        stream = joined(owner(head.key), round_of(head.stream) + 1, batch)
        return CODEC.link_step(head, stream, (), Call(stream, serial, 1), body)
    number = head.counts.links[-1].reached(serial) + 1
    return CODEC.batch_step(head, Call(head.stream, serial, number), body)


def advanced(head, batch, serial=1, boots=False):
    return CODEC.after(head, step(head, batch, serial, boots))


def first(craft, body_bytes=0):
    """With one batch. Its body may be padded with words that name no other."""
    head = advanced(Summary.nothing(craft), 0, boots=True)
    return replace(head, body=head.body.ljust(body_bytes, b"\0"))


def versions(count, craft=9):
    """The head at each place holds so many batches."""
    found = [Summary.nothing(craft), first(craft)]
    for batch in range(1, count):
        found.append(advanced(found[-1], batch, serial=1 + batch // 50))
    return found


def plant(fleet, host, heads):
    """Gives one craft these, as if published. The checker can then judge no answer."""
    fleet.checker.on_step = lambda *_: None
    for head in heads:
        host.step(lambda craft, head=head: craft.replica.offer(head))
