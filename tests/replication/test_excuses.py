"""The simulation excuses only what has a proof. Each mutant here claims an excuse that it lacks."""

from dataclasses import replace

import pytest
from replication.script import beside_a_lost_page

from wakemap.lab.dst.checker import Violation
from wakemap.lab.dst.discards import Discards
from wakemap.lab.dst.storm import settle_or_empty
from wakemap.replication import owner
from wakemap.replication.face import Face
from wakemap.replication.saving.amnesia import Amnesia
from wakemap.replication.state import heads
from wakemap.replication.state.remnant import Remnant

pytestmark = pytest.mark.long


def heal(has_a_call_in_doubt=True, before=lambda s: None):
    """The origin's blank disk saves three sure batches. Then a head comes whose page is lost."""
    s = beside_a_lost_page(1)
    if has_a_call_in_doubt:
        assert s.decide(s.feed, 2) == "saved"
    s.fresh(3)
    s.start(*s.away)
    before(s)
    settle_or_empty(s)
    return s


def doubt_every_call(monkeypatch, craft):
    true = Remnant.of

    def of(cold, counted, left_out):
        remnant = true(cold, counted, left_out)
        is_struck = owner(counted[0].stream) == craft
        return replace(remnant, sure=(), doubted=1 << 30) if is_struck else remnant

    monkeypatch.setattr(Remnant, "of", of)


def test_a_call_that_a_lost_page_may_list_is_excused_and_so_is_its_craft_s_refusal():
    s = heal()
    assert {"batches_in_doubt", "a_refusal_for_a_lost_page"} <= s.checker.seen.keys()
    assert {s.counted(host) for host in s.hosts} == {7 + 3}


def test_a_call_on_a_later_feed_is_not_though_the_craft_say_that_it_is_in_doubt(monkeypatch):
    doubt_every_call(monkeypatch, 0)
    with pytest.raises(Violation, match=r"lost: batches \[7, 8, 9\]"):
        heal(has_a_call_in_doubt=False)


def fork_the_last_craft(s):
    s.wait(20)
    host = s.hosts[-1]
    image = s.backup(host)
    for keepers in s.hosts[1:3], s.hosts[3:5]:
        s.partition([host, *keepers])
        s.stop(*(other for other in s.hosts[:-1] if other not in keepers))
        s.put_back({host: image}, as_images=True)
        s.start(*keepers)
        s.fresh(2, host)
    s.start(*s.hosts)
    s.mend()


def test_another_craft_s_fork_is_mended_beside_a_lost_page():
    s = heal(before=fork_the_last_craft)
    assert {s.counted(host) for host in s.hosts} == {7 + 3 + 4}


def test_and_that_page_is_no_excuse_for_leaving_it_out(monkeypatch):
    true = heads.beyond_comparing

    def beyond_comparing(cold, found):
        is_struck = cold.pages.lost and owner(found[0].key) == 5
        return {head.stream for head in found[1:]} if is_struck else true(cold, found)

    monkeypatch.setattr(heads, "beyond_comparing", beyond_comparing)
    doubt_every_call(monkeypatch, 5)
    with pytest.raises(Violation, match=r"lost: batches \[11, 12\]|lost: batches \[13, 14\]"):
        heal(before=fork_the_last_craft)


def test_one_craft_s_refusal_gives_no_other_more_time(monkeypatch):
    true = Face.ready.fget

    def ready(face):
        is_late = face.me == 5 and face.left_out and face.now < face.booted_at + 45
        return true(face) and not is_late

    monkeypatch.setattr(Face, "ready", property(ready))
    with pytest.raises(Violation, match=r"no progress in 30 s: craft 5 at \S+ waits for \[\]$"):
        heal()


@pytest.mark.parametrize(
    ("name", "broken"),
    [("heard_by", lambda *_: 0), ("tick", lambda _: None)],
    ids=["they overlook its card", "its card does not say so"],
)
def test_heirs_may_not_take_the_good_calls_of_a_craft_that_could_tell_them_it_had_heard(
    monkeypatch, name, broken
):
    monkeypatch.setattr(Amnesia, name, broken)
    with pytest.raises(Violation, match="was taken"):
        for seed in range(100):
            Discards(seed, are_plain=True).run(rounds=0)
