"""Keys on a radio: who is understood, who is not, and what that costs. No sockets."""

from collections import deque
from contextlib import suppress
from random import Random

import msgspec
import pytest
from cryptography.hazmat.primitives.ciphers.aead import AESGCMSIV

from wakemap.admin import certificates
from wakemap.admin.authority import Authority
from wakemap.area import Area
from wakemap.credentials import Bundle
from wakemap.node.bodies import codec_of
from wakemap.node.links.ciphers import SECRET_BYTES, Session
from wakemap.node.links.envelope import Key, Mask, Nonces, _derive
from wakemap.node.links.group import Core, Group

BEAT_S = 0.7
GREETED_BYTES = 170  # A short frame among five craft. Every aside is longer.


class End:
    """A craft's radio, and the disk that outlives its boots."""

    def __init__(self, air, bundle):
        self.air, self.bundle, self.records, self.stubborn = air, bundle, {}, False
        self.read_roster = codec_of(bundle.open_roster).read_roster
        self.roster, self.letters, self.heirs = self.read_roster(bundle.roster), [], set()
        self.stamps, self.echoes = [], []
        self.is_spent = self.has_turn = False
        self.boot()

    def boot(self):
        air = self.air
        on_letter, write = lambda *letter: self.letters.append(letter), self.records.__setitem__
        core = Core(lambda: self.roster, self.tell, on_letter, self.heirs.add, write, self.take)
        core = core._replace(on_echo=self.echoes.append)
        self.group = Group(
            self.bundle, core, self.records, self.emit, air.kbit, air.random, air.slowness
        )

    def take(self, size, is_urgent, stamp):
        """A duty that is spent has room for one aside, just before each frame."""
        self.stamps.append(stamp)
        had_turn, self.has_turn = self.has_turn, False
        return had_turn or not self.is_spent

    def tend(self):
        self.has_turn = True
        self.group.tend(self.air.now)
        self.has_turn = False

    def emit(self, packet):
        self.air.flying.append((self, packet))

    def tell(self, signed):
        if not self.stubborn:
            self.roster = self.read_roster(self.roster.signed, signed)


class Air:
    def __init__(self, folder, craft=5, kbit=300, slowness=1):
        self.kbit, self.slowness = kbit, slowness
        self.fleet, self.random = Authority.create(folder, craft, Area()), Random(1)
        self.now, self.flying, self.sent, self.loss = 100.0, deque(), [], 0.0
        self.in_range = lambda one, other: True
        self.ends = [End(self, self.bundle(each)) for each in range(craft)]
        self.meet()

    def bundle(self, craft):
        return Bundle.load(self.fleet.bundle_folder(craft))

    def retire(self, craft, *told, stolen=True, fleet=None):
        (fleet := fleet or self.fleet).retire(craft)
        fleet.shut_out({craft} if stolen else set())
        for end in told:
            end.tell(fleet.signed_roster())

    def settle(self):
        """The craft that took a frame."""
        heard = []
        while self.flying:
            self.sent.append(self.flying.popleft())
            sender, packet = self.sent[-1]
            for end in self.ends:
                lost = self.random.random() < self.loss or not self.in_range(sender, end)
                with suppress(ValueError):
                    if end is not sender and not lost and end.group.receive(packet, self.now):
                        heard.append(end.bundle.craft)
        return heard

    def shout(self, end, frame=b"the map"):
        end.group.broadcast(frame, self.now)
        return self.settle()

    def run(self, seconds):
        for end in self.ends * round(seconds / BEAT_S):
            self.now += BEAT_S / len(self.ends)
            end.tend()
            self.shout(end)

    def meet(self):
        for end in self.ends * 3:
            self.shout(end)
        self.sent.clear()

    def replay(self, recorded):
        """The craft that took a frame, and the packets that were sent in answer."""
        self.flying.extend(recorded := [(None, packet) for _, packet in recorded])
        self.sent = []
        return self.settle(), self.sent[len(recorded) :]

    def aside_bytes(self):
        return sum(len(packet) + 28 for _, packet in self.sent if len(packet) > GREETED_BYTES)


def seed_secrets(monkeypatch, seed=0):
    """Nonces decide which frames carry a report, and keys how long a roster is."""
    random = Random(seed)
    monkeypatch.setattr("secrets.token_bytes", random.randbytes)
    monkeypatch.setattr("secrets.randbits", random.getrandbits)
    monkeypatch.setattr(certificates, "new_key", lambda: certificates._derived_key("", ""))


@pytest.fixture(autouse=True)
def _seeded(monkeypatch):
    seed_secrets(monkeypatch)


@pytest.fixture
def air(tmp_path):
    return Air(tmp_path / "fleet")


def long_nonce(air, end):
    """That of its next frame that has one whole."""
    while len(air.shout(end, b"")) or len(air.sent[-1][1]) < 27:
        pass
    return end.group._mask.take_off(air.sent[-1][1])[:10]


def test_a_frame_takes_21_bytes_or_every_eighth_30_and_nothing_else_is_sent(air):
    air.meet()
    for end in air.ends:
        assert all(len(air.shout(end, b"secret")) == 4 for _ in range(8))
    assert sorted(len(packet) - 6 for _, packet in air.sent) == [21] * 35 + [27 + 3] * 5
    assert max(packet[0] for _, packet in air.sent) < 64  # From there on, 0.6.0's frames begin.
    assert not any(b"secret" in packet for _, packet in air.sent)


@pytest.mark.parametrize("craft", [0, 16_383, 16_384, 40_000, 65_535])
def test_every_id_passes_the_mask_and_its_open_bits_cannot_be_changed(craft):
    mask, packet = Mask(bytes(32)), craft.to_bytes(2) + bytes(30)
    assert mask.take_off(masked := mask.put_on(packet)) == packet
    assert mask.take_off(bytes([masked[0] ^ 64]) + masked[1:])[2:6] != bytes(4)


def test_images_of_one_disk_repeat_no_nonce(air):
    (end, *_), nonces = air.ends, set()
    for _ in range(300):
        end.boot()
        air.meet()
        assert air.shout(end) == air.shout(end) == [1, 2, 3, 4]
        nonces |= {long_nonce(air, end), long_nonce(air, end)}
    assert len(nonces) == 600


def test_a_nonce_that_repeats_gives_no_text_away():
    key, texts = Key(bytes(32), b"frames"), (bytes(64), bytes(63) + b"x")
    on_air = [key.seal(bytes(10), text) for text in texts]
    direct = [Session(0, bytes(SECRET_BYTES), True, 0).seal(128, text) for text in texts]
    for one, other in on_air, direct:
        assert sum(a == b for a, b in zip(one, other, strict=True)) < 8


def test_a_frame_is_sealed_by_the_librarys_cipher(air):
    air.meet()
    secret, nonce = air.ends[0].bundle.token_secret, long_nonce(air, air.ends[0])
    air.shout(air.ends[0])
    cipher = AESGCMSIV(_derive(secret, b"text of frames"))
    long, short = (Mask(secret).take_off(packet) for _, packet in air.sent[-2:])
    assert cipher.decrypt(nonce + bytes(2), long[11:], b"") == bytes(3)
    assert cipher.decrypt(nonce[:7] + short[2:5] + bytes(2), short[5:], b"") == b"the map"


def test_two_groups_that_send_short_frames_join_in_three_beats(air):
    air.in_range = lambda one, other: one.bundle.craft % 2 == other.bundle.craft % 2
    for end in air.ends:
        end.boot()
    air.run(10)
    air.in_range = lambda one, other: True
    air.run(3 * BEAT_S)
    assert all(len(air.shout(end)) == 4 for end in air.ends)


def test_the_short_frames_of_two_copies_of_a_craft_are_both_heard(air):
    air.ends.append(copy := End(air, air.bundle(0)))
    air.run(10)
    assert all(air.shout(end) == [1, 2, 3, 4] for end in [air.ends[0], copy] * 8)


def test_a_craft_that_is_added_among_short_frames_takes_their_key(air):
    air.ends.pop()
    air.retire(4, *air.ends)
    air.run(70)
    mark = air.ends[0].group._ring.mark
    for _ in range(6):
        air.fleet.provision(added := air.fleet.add(None, None))
        air.ends[4:] = [new := End(air, air.bundle(added))]
        air.run(14)
        assert air.shout(new) == [0, 1, 2, 3] and new.group._ring.mark == mark


def test_a_neighbour_that_has_missed_any_number_of_frames_hears_the_next(air):
    air.shout(air.ends[0])
    for _ in range(70_000):
        air.ends[0].group.broadcast(b"unheard", air.now)
    recorded = [*air.sent, air.flying[0]]
    air.flying.clear()
    assert air.shout(air.ends[0]) == [1, 2, 3, 4]
    assert air.replay(recorded) == ([], [])


def test_a_recording_gives_no_frame_twice_and_gets_no_answer(air):
    air.run(3)
    air.retire(4, air.ends[0])
    air.run(15)
    recorded = air.sent.copy()
    air.replay(recorded)  # A craft that lacked the key then has yet to read some.
    assert air.replay(recorded) == ([], [])
    air.ends[0].boot()
    air.run(3)
    assert air.replay([sent for sent in recorded if sent[0] is air.ends[0]]) == ([], [])
    assert air.replay([sent for sent in recorded if len(sent[1]) > GREETED_BYTES]) == ([], [])


def test_a_recording_from_between_two_retirements_draws_no_question(air):
    for craft in 4, 3:
        air.sent.clear()
        air.run(3)
        recorded = air.sent.copy()
        air.ends.pop()
        air.retire(craft, *air.ends)
        air.run(15)
    air.ends[0].boot()
    air.meet()
    assert air.replay(recorded) == ([], [])
    air.run(3)
    assert air.aside_bytes() == 0


def test_damaged_packets_deliver_nothing_and_draw_no_answer(air):
    air.run(3)
    recorded, answers = air.sent.copy(), []
    for _ in range(3600):
        data = bytearray(air.random.choice(recorded)[1])
        data[air.random.randrange(len(data))] ^= 1 << air.random.randrange(8)
        air.now += 1
        heard, sent = air.replay([(None, bytes(data[: air.random.choice([99, 20, 9, 0])]))])
        assert heard == []
        answers += sent
    assert answers == []
    air.meet()  # An hour has passed.
    assert air.shout(air.ends[0]) == [1, 2, 3, 4]


def test_another_fleet_is_named_and_not_asked(air, tmp_path):
    other = Air(tmp_path / "other")
    other.run(14)
    causes = []
    for _, packet in other.sent:
        try:
            assert air.ends[0].group.receive(packet, air.now) is None
        except ValueError as error:
            causes.append(str(error))
    assert len(causes) > 96 and "another fleet" in causes[0]  # One in 3,300 fits by chance.
    assert not air.flying


@pytest.mark.parametrize("stubborn", [False, True])
@pytest.mark.parametrize("stolen", [False, True])
def test_a_retired_craft_can_neither_read_nor_write(air, stubborn, stolen):
    retired = air.ends[4]
    retired.stubborn = stubborn
    air.retire(4, air.ends[0], stolen=stolen)
    assert 0 not in air.shout(retired) and 4 not in air.shout(air.ends[0])
    for _ in range(2):
        air.run(10)
        assert air.shout(air.ends[1]) == [0, 2, 3]
        assert air.shout(retired) == []
        retired.boot()
    assert stubborn or retired.roster.roster.retired == {4}


def test_a_retired_craft_gets_no_key_under_a_members_name_and_can_plant_none(air):
    own, members = air.ends.pop().bundle, air.ends.copy()
    air.retire(4, *members)
    for certificate in own.certificate, air.bundle(3).certificate:
        false = msgspec.structs.replace(own, craft=3, certificate=certificate)
        air.ends = [*members, thief := End(air, false)]
        thief.tell(air.fleet.signed_roster())
        air.run(30)
        assert air.shout(thief) == []
        assert air.shout(members[0]) == [1, 2, 3]


def test_a_key_that_a_craft_drew_ends_with_its_retirement(air):
    air.retire(4, air.ends[3])
    air.run(10)
    air.ends[3].stubborn = True
    air.retire(3, air.ends[0])
    air.run(10)
    assert air.shout(air.ends[1]) == [0, 2]
    assert air.shout(air.ends[3]) == []


def test_the_key_lasts_through_boots(air):
    air.retire(4, air.ends[0])
    air.run(10)
    air.sent.clear()
    for end in air.ends:
        end.boot()
    air.run(BEAT_S)
    assert air.shout(air.ends[2]) == [0, 1, 3]
    air.run(10)
    assert air.aside_bytes() == 0


def test_craft_that_were_off_or_are_added_join_after_several_retirements(tmp_path):
    air = Air(tmp_path, 7)
    off = air.ends.pop(0)
    for craft in 4, 5, 6:
        air.retire(craft, air.ends[0])
        air.run(10)
    air.fleet.provision(added := air.fleet.add(None, None))
    air.ends += [off, End(air, air.bundle(added))]
    air.run(3)
    assert air.shout(off) == [1, 2, 3, 7]
    assert air.shout(air.ends[-1]) == [1, 2, 3, 0]


def test_rival_rosters_end_under_a_key_that_both_retired_craft_lack(tmp_path):
    air = Air(tmp_path, 6)
    restored = Authority(tmp_path)
    air.in_range = lambda one, other: one.bundle.craft % 2 == other.bundle.craft % 2
    air.retire(5, air.ends[4])
    air.retire(4, air.ends[5], fleet=restored)
    air.run(10)
    assert air.shout(air.ends[4]) == [0, 2]
    air.ends[4].stubborn = air.ends[5].stubborn = True
    air.in_range = lambda one, other: True
    air.run(25)
    assert air.shout(air.ends[0]) == [1, 2, 3]
    assert air.shout(air.ends[4]) == air.shout(air.ends[5]) == []


@pytest.mark.parametrize("told", [0, 4])
def test_a_retired_craft_writes_to_its_heirs_alone(air, told):
    retired, heir = air.ends[4], air.ends[1]
    air.retire(4, air.ends[told], stolen=False)
    for rebooted in heir, retired, heir:
        air.run(25)
        assert retired.heirs == {0, 1, 2, 3}
        air.sent.clear()
        retired.group.send(1, b"bequest", air.now)
        air.settle()
        heir.group.send(4, b"receipt", air.now)
        air.settle()
        assert retired.echoes[-1] == retired.stamps[-1]
        assert not any(b"bequest" in packet for _, packet in air.sent)
        air.replay(air.sent)
        rebooted.boot()
    letters = [[], [(4, b"bequest")] * 3, [], [], [(1, b"receipt")] * 3]
    assert [end.letters for end in air.ends] == letters


@pytest.mark.parametrize("told", [1, 26])
def test_a_retirement_in_a_lossy_crowd_takes_two_seconds_of_a_narrow_channel(tmp_path, told):
    air = Air(tmp_path, 26)
    air.loss = 0.15
    air.retire(25, *air.ends[:told])
    air.run(30)
    assert air.aside_bytes() * 8 < 2 * 300_000
    air.loss = 0
    assert sum(len(air.shout(end)) for end in air.ends) == 25 * 24


def test_frames_under_a_members_name_do_not_silence_it_past_the_retirement(air):
    member, stolen = air.ends[1], air.ends[4]
    air.run(3)
    counter = int.from_bytes(long_nonce(air, member)[2:])
    stolen.group._frames = Nonces(1, (counter | 0xFFFF_FFFF) - 1)
    air.shout(stolen)
    air.ends.remove(stolen)
    air.retire(4, *air.ends)
    air.run(60)
    assert air.shout(member) == [0, 2, 3]


def test_a_craft_that_was_off_joins_craft_that_were_added_meanwhile(air):
    off = air.ends[0]
    air.retire(4)
    air.ends = [off]
    for _ in range(2):
        air.fleet.provision(added := air.fleet.add(None, None))
        air.ends.append(End(air, air.bundle(added)))
    air.run(60)
    assert off.roster.roster.retired == {4}
    assert air.shout(off) == [5, 6]


def test_one_damaged_packet_in_five_seconds_keeps_no_craft_from_a_retirement(air):
    behind, stolen = air.ends[0], air.ends.pop()
    air.shout(air.ends[1])
    damaged = air.sent[-1][1][:18]
    air.ends[1].boot()
    air.in_range = lambda sender, end: sender is not None or end is behind
    began = air.now
    for _ in range(60):  # Uses up its burst of questions.
        air.replay([(None, damaged)])
        air.now += 1.5
    air.retire(4, *air.ends[1:4])
    for beat in range(60):
        air.now = began + 90.01 + beat / 2
        if beat % 10 == 0:
            air.replay([(None, damaged)])
        for end in air.ends:
            air.now += 0.09
            air.shout(end)
    assert air.shout(stolen) == []


def test_an_added_craft_with_the_greater_key_joins_one_that_does_not_know_it(air):
    air.retire(4, *air.ends)
    air.run(15)
    air.fleet.provision(added := air.fleet.add(None, None))
    air.ends = [air.ends[0], new := End(air, air.bundle(added))]
    new.group._roster(air.now)
    new.group._ring.add(b"\xff" * 32)  # It first ran alone, and drew the greater key.
    air.run(10)
    assert air.shout(new) == [0]


def test_a_stolen_craft_that_answers_keeps_no_craft_from_its_retirement(air):
    behind, stolen = air.ends[0], air.ends[4]
    stolen.stubborn, stolen.group._ask = True, lambda *_: None
    keys, unread = stolen.group._ring.keys, Key(bytes(32), b"")
    keys.insert(0, unread)
    began = air.now
    for _ in range(60):  # Uses up its burst of questions.
        air.shout(stolen)
        air.now += 1.5
    air.retire(4, *air.ends[1:4])
    for beat in range(60):
        air.now = began + 90.01 + beat / 2
        if beat % 10 == 0:
            air.shout(stolen)
        for end in air.ends[:4]:
            air.now += 0.09
            air.shout(end)
    assert behind.roster.roster.retired == {4}


def test_a_retirement_spreads_though_the_duty_allows_one_packet_at_a_time(air):
    for end in air.ends:
        end.is_spent = True
    air.retire(4, air.ends[0])
    air.run(20)
    assert air.shout(air.ends[0]) == [1, 2, 3]
    assert air.shout(air.ends[3]) == [0, 1, 2]


def test_letters_beyond_the_pace_take_turns(air):
    air.retire(4, air.ends[0], stolen=False)
    air.run(25)
    for _ in range(40):
        for heir in range(4):
            air.ends[4].group.send(heir, bytes(2200), air.now)
        air.run(BEAT_S)
    assert all(len(end.letters) > 15 for end in air.ends[:4])  # The pace allows 80 in all.


@pytest.mark.parametrize("is_retired", [False, True])
def test_a_key_that_awaits_its_turn_is_not_sent_to_a_craft_that_is_retired_since(air, is_retired):
    holder, asker = air.ends = [air.ends[0], air.ends[3]]
    holder.is_spent = True
    air.retire(4, holder)
    for end in [holder, asker] * 5:
        air.now += BEAT_S
        air.shout(end)
    if is_retired:
        air.retire(3, holder)
    holder.tend()
    assert len(air.flying) == (not is_retired)


@pytest.mark.parametrize("slowness", [1, 28])
@pytest.mark.parametrize("teller_stays", [False, True])
def test_craft_that_only_overhear_a_retirement_are_not_silent_for_long(
    tmp_path, slowness, teller_stays
):
    air = Air(tmp_path, 6, 64, slowness)
    air.ends.pop()
    teller, other, *three = air.ends
    air.in_range = lambda one, other: one is teller or (one in three) == (other in three)
    air.retire(5, teller)
    while not three[0].roster.roster.retired:
        air.run(BEAT_S)
        assert air.now < 110
    air.ends, mark = air.ends if teller_stays else three, teller.group._ring.mark
    air.run(13)
    air.ends = three
    air.run(2)
    assert air.shout(three[0]) == [3, 4]
    air.ends, air.in_range = [teller, other, *three], lambda *_: True
    air.run(10)
    assert {end.group._ring.mark for end in air.ends} == {mark}


def test_a_roster_that_waits_in_a_radios_queue_is_not_sent_again(air):
    holder, asker = air.ends = air.ends[:2]
    air.retire(4, holder)
    for _ in range(8):
        air.now += BEAT_S
        holder.group.broadcast(b"the map", air.now)
    queue, air.flying = air.flying, deque()
    for _, frame in [*queue]:
        asker.group.receive(frame, air.now)
        air.now += 2
        asker.group.broadcast(b"the map", air.now)
        for _, packet in [*air.flying]:
            holder.group.receive(packet, air.now)
        queue += (sent for sent in air.flying if sent[0] is holder)
        air.flying.clear()
    pages = -(-len(holder.roster.signed) // 1000)
    assert sum(len(packet) > GREETED_BYTES for _, packet in queue) == pages + 1


def test_the_roster_that_comes_with_a_key_has_no_labels(tmp_path):
    air = Air(tmp_path)
    air.fleet.name_pattern("aaaa2222", "Ferry")
    air.retire(4, air.ends[0])
    air.run(30)
    rosters = [end.roster.roster for end in air.ends[1:]]
    assert [(its.retired, its.pattern_names) for its in rosters] == [({4}, {})] * 4
