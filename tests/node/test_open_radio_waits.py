"""What still takes too long on a narrow radio. All runs in simulated time."""

from functools import partial
from itertools import count

import pytest
from node.radio_line import Line
from node.test_group import seed_secrets
from open_bugs import known, require

from wakemap import model
from wakemap.lab.air import area_for
from wakemap.lab.bench import ageing
from wakemap.lab.dst import toy
from wakemap.lab.worlds import make_world
from wakemap.replication import State

pytestmark = pytest.mark.long


@pytest.fixture(autouse=True)
def _seeded(monkeypatch):
    seed_secrets(monkeypatch)


def offer(line, feeds, numbers):
    """Repeats those calls at each boat. Returns a set that gains each once it is saved."""
    saved = set()

    def submit(boat, number, outcome=None):
        if outcome and outcome.state == State.SAVED:
            saved.add((boat, number))
        else:
            call = feeds[boat], number, 100 * boat.me + number, partial(submit, boat, number)
            line.clock.after(0.25, partial(boat.craft.submit, *call))

    for boat in feeds:
        for number in numbers:
            submit(boat, number)
    return saved


@known("each repeat has a piece, which the relay must send again within its share of the air")
def test_repeated_calls_through_one_relay_are_saved_in_two_minutes(tmp_path):
    line = Line(tmp_path, 9, 0, 64, None, codec=toy.bulky(2000))
    line.channel.near, leaves = [range(9)] + [[0]] * 8, line.boats[1:]
    feeds = {boat: line.open_feed(boat) for boat in leaves}
    for boat in leaves:
        boat.boot()
    saved = offer(line, feeds, range(1, 33))
    line.clock.run(120)
    require(len(saved) >= 32)
    assert len(saved) == 8 * 32


@known("a first save is a long letter, which meets the flood of new heads")
def test_a_new_fleet_s_first_batches_are_saved_in_ten_seconds(tmp_path):
    line = Line(tmp_path, 24, 0, 64, None, reach=12, loss=0.1, codec=toy.bulky(550, 550))
    saved = offer(line, {boat: line.open_feed(boat) for boat in line.boats}, [1])
    took_s = line.seconds_until(lambda: len(saved) == 24)
    require(took_s <= 120)
    assert took_s <= 10


def refusals_after_a_boot(folder, do_move):
    """Each boat takes a batch a second. Its beat is that of 300 patrols on 300 kbit/s."""
    line, batches, refused = Line(folder, 24, 0, 100, None, reach=3, loss=0.1), count(1), set()

    def submit(boat, call, outcome=None):
        if outcome and outcome.state == State.REFUSED:
            refused.add(call)
        if not outcome or outcome.state != State.SAVED:
            line.clock.after(0.25, partial(boat.craft.submit, *call, partial(submit, boat, call)))

    def send(seconds, places):
        feeds = {boat: line.open_feed(boat) for boat in line.boats}
        line.channel.near = [[j for j, b in enumerate(places) if abs(a - b) <= 3] for a in places]
        for number in range(1, seconds + 1):
            for boat, feed in feeds.items():
                submit(boat, (feed, number, next(batches)))
            line.clock.run(1)

    send(1, places := range(24))
    line.clock.run(15)
    require(line.agrees(line.boats) and not refused)
    for boat in line.boats:
        boat.boot()
    send(20, line.clock.random.sample(places, 24) if do_move else places)
    return len(refused)


@known("a craft awaits its old keepers for eight beats, and then each new one asks for more")
def test_a_fleet_that_has_booted_refuses_no_batch_although_all_lose_their_keepers(tmp_path):
    require(refusals_after_a_boot(tmp_path / "staying", do_move=False) == 0)
    assert refusals_after_a_boot(tmp_path / "moving", do_move=True) == 0


@known("each draws a key, and the greatest then passes from craft to craft")
def test_36_craft_that_all_hear_of_a_retirement_at_once_have_one_key_in_30_s(tmp_path):
    def seconds(seed):
        line, places = Line(tmp_path / str(seed), 36, seed, 64, None, loss=0.1), range(36)
        line.channel.near = [
            [j for j in places if (i // 6 - j // 6) ** 2 + (i % 6 - j % 6) ** 2 <= 5]
            for i in places
        ]
        line.clock.run(45)
        line.retire(35, *(members := line.boats[:35]))
        line.clock.run(10)
        return 10 + line.seconds_until(lambda: len({b.group._ring.mark for b in members}) == 1)

    worst_s = max(map(seconds, range(6)))
    require(worst_s < 90)
    assert worst_s <= 30


@known("a stream keeps cells for all the water that it has seen")
def test_a_craft_that_roams_has_at_most_twice_the_detail_of_one_that_patrols():
    def whole_bytes(motion):
        aged = ageing.age_here(
            make_world("fields12", 0, area_for(48), 48, motion=motion), 6 * 3600, [20]
        )
        return len(model.diff(b"", aged[20].coarse))

    roams, patrols = whole_bytes("roam"), whole_bytes("patrol")
    require(roams < 34_000)
    assert roams <= 2 * patrols


def staleness_while_a_third_catches_up(folder, seed):
    line = Line(folder, 12, seed, 64, None, reach=5, loss=0.1, codec=toy.bulky(12_000, 4000))
    away, near = line.boats[1::3], line.channel.near
    others = [boat for boat in line.boats if boat not in away]

    def seconds_to_spread(origin):
        def agree():
            heads = ([head.n for head in its.craft.replica.heads(origin.me)] for its in others)
            return len({*map(tuple, heads)}) == 1

        return line.seconds_to_save(origin) + line.seconds_until(agree)

    line.clock.run(10)
    line.channel.near = [[j for j in its if 1 not in (i % 3, j % 3)] for i, its in enumerate(near)]
    for boat in others * 3:
        line.seconds_to_save(boat)
    line.seconds_until(lambda: line.agrees(others))
    require(max(map(seconds_to_spread, others)) <= 10)
    line.channel.near = near
    for boat in away:
        boat.boot()
    worst_s = max(map(seconds_to_spread, others))
    line.seconds_until(lambda: line.agrees(line.boats))
    return worst_s


@known("answers to craft that lack wholes may borrow airtime, and then jam the channel")
def test_answers_stay_fresh_while_a_third_of_the_fleet_catches_up(tmp_path):
    each_s = sorted(staleness_while_a_third_catches_up(tmp_path / str(n), n) for n in range(7))
    require(each_s[-2] <= 60 and each_s[-1] <= 120)  # About one draw in nine passes 60.
    assert each_s[-1] <= 10
