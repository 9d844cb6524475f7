"""The log of steps, and their packing."""

from array import array
from random import Random

import pytest
from msgspec.structs import replace
from replication import heads

from wakemap.kernels import rice
from wakemap.lab.dst import toy
from wakemap.lab.dst.fleet import Fleet
from wakemap.lab.dst.toy import CODEC
from wakemap.replication import wire
from wakemap.replication.effects import Effects
from wakemap.replication.spread import runs
from wakemap.replication.spread.vectors import Vector
from wakemap.replication.state.cold import Cold
from wakemap.replication.state.entry import LOGGED_STEPS
from wakemap.replication.state.registers import USUAL_STEP, Card, Codec, Presence
from wakemap.replication.state.replica import Replica

FIRST = heads.first(9)


def history(random, length):
    """Heads with new feeds, boots and settlings among them, and the steps between."""
    summaries, steps, serial = [FIRST], [], 1
    for batch in range(1, length + 1):
        old = summaries[-1]
        if not old.settled and random.random() < 0.1:
            settled = replace(old, body=old.body + toy.word(batch), settled=True)
            steps.append(CODEC.step_between(old, settled))
        else:
            serial = random.randint(1, 4) if random.random() < 0.1 else serial
            steps.append(heads.step(old, batch, serial, boots=random.random() < 0.05))
        summaries.append(CODEC.after(old, steps[-1]))
    return summaries, steps


def replica_with(summary):
    io = Effects(0.0, Random(0))
    replica = Replica(0, io, CODEC, Cold({}, io, CODEC.window), on_air=False)
    replica.offer(summary)
    return replica


def take(replica, start, steps):
    ((_, unpacked),) = runs.unpack(runs.pack([(1, steps)]), 2)
    try:
        replica.offer_steps(replica.entries[start.key], start.epoch, start.mark, unpacked)
    except ValueError as error:
        return error


@pytest.mark.parametrize("seed", range(5))
def test_steps_give_the_writers_summaries_and_the_last_64_can_be_passed_on(seed):
    random = Random(seed)
    (summaries, steps), replica, at = history(random, 400), replica_with(FIRST), 0
    entry = replica.entries[FIRST.key]
    while at < len(steps):
        start = max(at - random.randint(0, 2), 0)  # Some of a reply may be here already.
        at = min(at + random.randint(1, 4), len(steps))
        assert take(replica, summaries[start], steps[start:at]) is None
        assert replica.summaries[FIRST.key] == summaries[at]
        assert entry.whole(CODEC) == CODEC.whole(summaries[at])
        for back, earlier in enumerate(reversed(summaries[:at]), 1):
            logged = steps[at - back : at] if back <= LOGGED_STEPS else None
            assert entry.steps_from(earlier.epoch, earlier.mark) == logged


def test_a_heartbeat_advances_a_card_and_no_other_step_does():
    card = Card(9, 1, 5, Presence("10.0.0.1:1", 1))
    replica = replica_with(card)
    assert isinstance(take(replica, card, [USUAL_STEP, USUAL_STEP + b"x"]), ValueError)
    assert replica.entries[9].register == CODEC.after(card, USUAL_STEP)
    assert replica.entries[9].steps_from(card.epoch, card.mark) == [USUAL_STEP]
    assert replica.heard_at[9] == 0.0


def test_a_malformed_step_changes_nothing_and_is_not_logged():
    summaries, steps = history(Random(1), 5)
    replica = replica_with(summaries[3])
    misfit = take(replica, summaries[3], [steps[3], USUAL_STEP + b"\xc1", steps[4]])
    assert isinstance(misfit, ValueError)
    assert replica.summaries[FIRST.key] == summaries[4]
    assert replica.entries[FIRST.key].steps_from(summaries[3].epoch, summaries[3].mark) == [
        steps[3]
    ]


def test_what_one_craft_packs_another_takes():
    fleet, (summaries, steps), replies = Fleet(3), history(Random(2), 40), []
    fleet.settle()
    ahead, behind = (host.craft for host in fleet.hosts[:2])
    replica = behind.replica
    for craft in ahead, behind:
        craft.replica.offer(FIRST)
    ahead.peers.parcels.send_numbered = lambda _, news, *__: replies.append(news)
    for start in range(0, 40, 4):
        take(ahead.replica, summaries[start], steps[start : start + 4])
        pull, vector = Vector.empty(-1).pull_to(replica.keys, replica.epochs, replica.marks)
        ahead.receive(behind.me, fleet.hosts[1].address, wire.encode(pull))
        (news,) = replies
        sent = runs.unpack(news.steps, len(vector.ranked))
        assert (sent[-1][1], news.wholes) == (steps[start : start + 4], [])
        assert behind._spreads[0]._take(vector, sent) is None
        replies.clear()
    assert replica.summaries[FIRST.key] == summaries[-1]


@pytest.mark.parametrize("pace", [1, 2])
def test_counts_that_keep_their_pace_cost_almost_nothing(pace):
    random, keys, epochs = Random(3), array("q", range(-1, 300)), array("q", [-1] + [7] * 300)
    ours, theirs, sizes = Vector.empty(-1), Vector.empty(-1), []
    for second in range(1, 20):
        late = random.sample(range(1, 301), 10)
        marks = array("q", [0, *(2 * (pace * second - (s in late)) for s in range(1, 301))])
        pull, ours = ours.pull_to(keys, epochs, marks)
        theirs = theirs.after(pull)
        sizes.append(len(pull.counts))
        assert (theirs.marks, theirs.quiet) == (marks, ours.quiet)
    assert max(sizes[2:]) < 30


def test_a_vector_follows_counts_and_settlings():
    random, keys, epochs = Random(2), array("q", range(-1, 40)), array("q", [-1] + [7] * 40)
    marks, ours = array("q", [0] * 41), Vector.empty(-1)
    theirs = Vector.empty(-1)
    for _ in range(60):
        for slot in random.sample(range(1, 41), 12):
            marks[slot] += random.choice([1, 2, 2, 2, 3, 4, 1000])
        pull, ours = ours.pull_to(keys, epochs, marks)
        theirs = theirs.after(wire.decode(wire.encode(pull)))
        assert (theirs.marks, theirs.tag) == (marks, ours.tag)


@pytest.mark.parametrize(
    ("gaps", "sizes", "parts"),
    [
        ([0], [2], b"x"),
        ([2], [2], b"x"),
        ([1, 1 << 61], [2, 0], b"x"),
        ([1], [1], b""),
        ([1], [4], b"x"),
        ([1], [1 << 61], b"x"),
        ([1], [0], b"x"),
        ([1, 0], [2], b"x"),
    ],
)
def test_a_reply_that_does_not_fit_its_index_is_refused(gaps, sizes, parts):
    fleet = Fleet(3)
    fleet.settle()
    gossip = fleet.hosts[0].craft._spreads[0]
    vector = Vector.empty(-1).pull_to(*[array("q", [-1, 1])] * 2, array("q", [0, 2]))[1]
    with pytest.raises(ValueError, match=r"no register|wrong length|zip"):
        raise gossip._take(vector, runs.unpack(rice.pack(gaps, sizes, tight=True) + parts, 2))


def test_a_reply_to_a_long_backlog_encodes_only_what_it_sends(monkeypatch):
    """Or a fleet that has fallen behind spends its time on replies that it cannot send."""
    fleet = Fleet(3)
    fleet.settle()
    source, asker = (host.craft for host in fleet.hosts[:2])
    for craft in range(9, 509):
        first, *later = heads.versions(40, craft)[1:]
        asker.replica.offer(first)
        for summary in first, *later:
            source.replica.offer(summary)
    encoded, whole = [], Codec.whole
    monkeypatch.setattr(Codec, "whole", lambda *both: encoded.append(1) or whole(*both))
    replica = asker.replica
    pull, _ = Vector.empty(-1).pull_to(replica.keys, replica.epochs, replica.marks)
    source.receive(asker.me, fleet.hosts[1].address, wire.encode(pull))
    assert 0 < len(encoded) < 100
