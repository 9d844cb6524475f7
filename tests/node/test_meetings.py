"""On a radio, a recording is not taken for a craft, and no member can make another's mark."""

import msgspec
import pytest
from node.test_group import BEAT_S, Air, End, seed_secrets

from wakemap.replication.spread.frames import FRAME_BYTES


@pytest.fixture(autouse=True)
def _seeded(monkeypatch):
    seed_secrets(monkeypatch)


@pytest.fixture
def air(tmp_path):
    return Air(tmp_path, 3)


def name(end):
    return end.group._frames.last[:6].hex()


def mark(end, other):
    end.group.attest(name(other), b"")
    end.air.meet()
    return end.group.attest(name(other), b"a save")


@pytest.mark.parametrize("booted", [[1], [0, 1], [0, 1, 2]])
def test_a_craft_that_has_booted_takes_no_frame_from_before(air, booted):
    for end in air.ends:
        end.boot()
    air.run(14)
    recorded = [sent for sent in air.sent if sent[0] is air.ends[0]]
    for craft in booted:
        air.ends[craft].boot()
    for _ in range(3):
        assert air.replay(recorded) == ([], [])
        air.run(3)
    assert air.shout(air.ends[0]) == [1, 2]


def test_frames_that_a_craft_missed_long_ago_do_not_bring_their_sender_back(air):
    air.in_range = lambda sender, _: sender is not air.ends[0]
    air.run(14)
    air.now += 600
    assert air.replay(air.sent) == ([], [])
    air.in_range = lambda *_: True
    air.meet()
    assert air.shout(air.ends[0]) == [1, 2]


def test_only_two_craft_can_make_their_mark(air):
    keeper, origin, member = air.ends
    assert mark(keeper, origin) == mark(origin, keeper) is not None
    assert mark(origin, keeper) not in (mark(member, origin), mark(member, keeper))


@pytest.mark.parametrize("shown", [0, 2])
def test_a_member_under_another_crafts_name_cannot_make_its_mark(air, shown):
    _, origin, member = air.ends
    certificate = air.bundle(shown).certificate
    false = End(air, msgspec.structs.replace(member.bundle, craft=0, certificate=certificate))
    air.ends = [origin, false]
    air.meet()
    mark(origin, false)  # So the member has the origin's certificate.
    assert mark(false, origin) not in (mark(origin, false), None)


def test_craft_whose_frames_are_full_meet_in_packets_that_fit_any_path(air):
    keeper, origin, _ = air.ends
    for end in air.ends:
        end.boot()
    for end in air.ends * 9:
        made = origin.group.attest(name(keeper), b"a save")
        air.shout(end, bytes(FRAME_BYTES))
    assert made == keeper.group.attest(name(origin), b"a save") is not None
    assert max(len(packet) + 28 for _, packet in air.sent) <= 1280


def strangers_in_a_lossy_crowd(folder, more_beats=0):
    """Of the 650 pairs of sender and hearer: after ten beats, and once the loss has long ended."""
    air = Air(folder, 26)
    air.loss = 0.2
    for end in air.ends:
        end.boot()
    air.run(10 * BEAT_S)
    air.loss, strangers = 0, []
    for beats in 0, more_beats:
        air.run(beats * BEAT_S)
        strangers.append(sum(25 - len(air.shout(end)) for end in air.ends))
    assert sum(max(len(packet) - 34, 0) for _, packet in air.sent) < 26 * 200
    return strangers


@pytest.mark.long
@pytest.mark.parametrize("seed", range(6))
def test_a_lossy_crowd_that_starts_at_once_meets_for_200_bytes_each(tmp_path, monkeypatch, seed):
    seed_secrets(monkeypatch, seed)
    soon, after_a_long_frame = strangers_in_a_lossy_crowd(tmp_path, more_beats=8)
    assert soon <= 8 and not after_a_long_frame


@pytest.mark.long
@pytest.mark.xfail(reason="docs/known-issues.md", strict=True)
def test_every_pair_of_a_lossy_crowd_meets_in_ten_beats(tmp_path):
    assert not any(strangers_in_a_lossy_crowd(tmp_path / str(k))[0] for k in range(6))


def test_the_first_save_with_a_keeper_takes_no_more_frames(air):
    keeper, origin, _ = air.ends
    assert origin.group.attest(name(keeper), b"") is None
    air.shout(origin)
    made = keeper.group.attest(name(origin), b"a save")
    air.shout(keeper)
    assert made == origin.group.attest(name(keeper), b"a save") is not None
